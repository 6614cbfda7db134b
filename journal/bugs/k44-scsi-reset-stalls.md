# K44: SCSI resets can stall I/O (open)

- **Found by** the tests against LIO; see [fencing](../fencing.md).
- **Symptom.** Simultaneous resets, or a target with TAS=0, can stall I/O for 30 s. Another reader on the fencer's host may deadlock LIO.
- **Not fixed.** Making fencers take turns would let a stuck one delay the takeover, and could not be judged without a real target.
- **Test.** `TestKnownBugTwoFencersResetTheDiskAtOnce` shows the overlap on a simulated store, and is expected to fail.
