# A fencer took its own earlier attempt for another fencer's

- **Found by:** reading the fix in `k44-scsi-reset-stalls.md`. Both cases were confirmed on fake devices only.

## A lost reply

- **How it showed:** the reset came 4.2 s after the start of the fence, but nodes quiesce for at most 3.6 s.
- **Cause:** the repeated put of the pending key required that the victim has no such key, and conflicted with the first put for 3 s.
- **Fix:** the condition omits the fencer's own key.
- **Test:** `TestResetAfterALostReplyPrecedesTheEndOfQuiescence`.

## A repeated fence

- **How it showed:** without a reset, a fence that was repeated after its own preemption reported no drain. Such a fence waits for all other fencers, including a hung one that renews its key.
- **Cause:** only a preemption in the same attempt counted.
- **Fix:** the process remembers the keys whose preemption it has completed, until the disk lists them again.
- **Test:** `TestRepeatedFenceReportsTheDrainOfItsOwnPreemption`.
- **What remains:** any other process that finds the key gone still waits for a hung fencer, because it cannot know whose preemption is draining.
