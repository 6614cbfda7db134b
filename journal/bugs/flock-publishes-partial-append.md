# A flock unlock published a part of another process's running write

- **Found by:** an independent test of unlocks. It came with 0697f86, and is in no release.
- **How it showed:** beside an unrelated `flock` loop, another node saw 94 sizes within a 5 MB record in 7 s, against 3 without the loop.
- **Cause:** the unlock published every buffer of the node, also between two pieces of one call.
- **Fix:** it waits until no call of known length is incomplete. It cannot skip the file, whose buffer can hold earlier writes of a process that shares the lock.
- **Open:** after 20 s, or if the call's length is unknown, as for a hidden caller, the unlock still publishes the pieces that have arrived.
- **Test:** `TestUnlockPublishesNoPartOfARunningWrite`. `TestUnlockPublishesNoPartOfAWriteOfUnknownLength` is an expected failure.
