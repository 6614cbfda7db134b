# An interrupted truncation returned an internal error

- **Found by** the simulation, in 1 of 4,800 seeds.
- **Symptom.** A truncation failed on a node that had never lost its lease.
- **Cause.** If it was interrupted just as it stopped waiting for other nodes' appends, it returned `ErrStalled` instead of the interruption.
- **Fix.** It returns the context's error.
- **Test.** Only `TestSeeds`, which rejects any unexplained error. The seed that shows it changes with the code.
