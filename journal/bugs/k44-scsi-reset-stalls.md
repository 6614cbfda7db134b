# K44: concurrent reservation fences stall I/O, or end early (partly open)

- **Found by** the tests against LIO; see [fencing](../fencing.md). The early end was shown on a fake disk.
- **Symptom.** Simultaneous resets, or a target with TAS=0, can stall I/O for 30 s. Another reader on the fencer's host may deadlock LIO.
  Without a reset, a second fencer found the victim's key gone, and recorded the fence while the first one's preemption was draining.
- **Cause.** The fencers of one victim did not know of each other.
- **Fix.** Each reservation fence has a pending key in the store.
  - It does not start beside another one of that victim for 3 s from when it saw the lease gone. A takeover has already waited that long, so a hung fencer delays it no further.
  - A fencer that neither preempted the key itself nor reset the disk waits, without a timeout, for the victim's other pending keys. A fencer that hangs before its preemption blocks no one who preempts.
- **Cost.** Three commits for each fence. Without a reset, a fencer that dies after its preemption delays its successor until its key expires, after 5 s.
- **Open.** If the preempting fencer loses its key, or its command fails, during the drain, no one can learn when that ends: no command waits for an unregistered host's writes.
  Resets for different victims, or after those 3 s, can still overlap. Ordering them all would add the 1.2 s of quiescence for each victim. Nothing here ran against a real target.
- **Tests.** `TestTwoFencersOfOneVictimDoNotResetTheDiskAtOnce`, `TestSecondFenceWaitsUntilThePreemptionHasDrained`, `TestSecondFenceDoesNotWaitForAFencerThatHasNotPreempted` and
  `TestSecondFenceReportsThatThePreemptionMayNotHaveDrained`. `TestKnownBugFencersOfTwoVictimsResetTheDiskAtOnce` and `TestKnownBugSecondFenceEndsBeforeThePreemptionOfALostFencerHasDrained` are expected to fail.

A fence that misses or has not drained now [damages no file](../decisions/retention-after-a-fence.md). Its tests are strict, in `internal/fence/missed_fence_test.go`.
