# The simulation's watchdog ended a healthy worker

- **Found by** a full CI run on a loaded machine.
- **Symptom.** `TestSeeds` failed with a SIGQUIT in the linearizability search.
- **Cause.** A batch of 20 seeds had 2 minutes of real time, and an undecided search on a starved CPU takes longer.
- **Fix.** Each seed has 5 minutes of CPU time, and 15 of real time for a worker that is blocked. The simulated deadlines are unchanged.
- **Test.** `TestWatchdogEndsOnlyAProcessWithoutProgress`.
