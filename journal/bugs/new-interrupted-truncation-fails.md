# An interrupted truncation returned an internal error

- **Found by** the simulation, in 1 of 4,800 seeds.
- **Symptom.** A truncation failed on a node that had never lost its lease.
- **Cause.** If it was interrupted just as it stopped waiting for other nodes' appends, it returned `ErrStalled` instead of the interruption.
- **Fix.** It returns the context's error.
- **Test.** `TestTruncationThatIsInterruptedAsItStopsWaitingForAppenders`, on a simulated store. On a mount, the interruption would have to fall between a reply of the store and the next statement.
