# An unlock succeeded after the loss of a write that had overlapped a `close`

- **Found by:** reading, during [an earlier fix](unrelated-loss-fails-unlock.md). It was reproduced on a simulated disk, and not on real mounts.
- **How it showed:** a write waited for another node while its process closed a duplicate descriptor. Its publication then failed, and the process's unlock of another file returned 0.
- **Cause:** the FLUSH removed the process from the handle's writers, although it had not published that write.
- **Fix:** a writer stays while it has a running write. That state ends before the reply, also an early one, so a later FLUSH still removes it.
- **Test:** `TestUnlockReportsTheLossOfAWriteThatOverlappedAFlush` fails without the fix.
