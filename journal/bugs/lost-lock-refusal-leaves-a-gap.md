# A write that a lost lock refused left a gap without a mark

- **Found by:** independent test of refused writes. 0.4.0 accepted such writes.
- **How it showed:** after a pause of its node, `flock LOCK PROGRAM > tmp && mv tmp out` published 98,304 of 200,000 bytes. A program that released its lock and checked `fclose` published a file without its middle.
- **Cause:** `ReportUnadmittedWrite` acted only on a fence, so the descriptor stayed usable after the refusal for a lost lock.
- **Fix:** such an unsynchronized write fails its descriptor. It also marks the file if that descriptor's open has created or truncated it, and its modification time is still that of the fence. The next holder may use any other file, a shared log or a SQLite journal, so those get no mark.
- **Cost:** the descriptor keeps failing after the close of the locked file, also for other processes that share it.
- **Limit:** a partial file has no mark if its modification time has changed since the fence, or in [some cases](lost-lock-leaves-appended-output-unmarked.md) if it was opened without a creation or truncation. A former holder's idle output is marked even if the next holder reads it.
- **Test:** `TestWriteAfterALostLockFailsItsDescriptorAndMarksOnlyAnOutput`.
