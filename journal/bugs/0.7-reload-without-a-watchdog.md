# A reload has an interval without an active watchdog

- **Found by:** a model tester of a node's life cycle.
- **How it showed:** after `SIGTERM` to a reload's new process during its import, the mount ended, nobody was killed, and two jobs held one exclusive `flock`.
- **Cause:** the old process put its watchdog in standby and deleted its state before it sent `Committed`, and the new one became active only after receiving that. Any end of either process in between left no watchdog to act. The signal caused such an end, because a send with an ended context succeeded but left the socket's deadline expired.
- **Fix:** the old state is *offered*. The new process takes it with a compare-and-swap in the old state's shared memory, and the old watchdog withdraws it with another when its node ends, so exactly one side has the connection. The new process checks its context before `Joined`, and no longer deletes the old state at its import.
- **Rejected:** keeping the old watchdog active until `Serving`. The old process's death during the update of the kernel, which can take minutes, would then end a working mount.
- **Remaining:** a reload from 0.6.0 has the old interval, because the old process decides it; a signal no longer leads there. Both watchdogs act if the new process is killed between two adjacent atomic operations.
- **Tests:** `TestTerminatedSuccessorLeavesTheOldProcessServing`, and `TestDeathInTheMiddleOfAHandoverKillsLockHolders` for each process.
- **Cost:** none. The state's layout is unchanged, and the offer has one more field, whose zero value selects the old behavior.
