# RWF_APPEND from many buffers was torn, or overwrote another node's append

- **Found by:** a lead of the independent test of clients, then repeated.
- **Symptom:** `RWF_APPEND` with over 256 buffers by `io_submit`, io_uring or a hidden caller. Records were torn or cut short. Hidden callers lost acknowledged bytes in 3 of 3 runs of 3 s.
- **Cause:** a node that held the lock took a piece at the end of the file for a whole write, unless a visible call had a greater length. It then released the lock before the next piece.
- **Fix:** at the end of the file, a piece of 256 bytes or more whose call has no known length keeps the lock until the call ends.
- **Test:** `TestSeveralAppendsOfOneSubmissionStayWhole`, case `RWF_APPEND`: 2 of 3 runs failed before.
- **Cost:** a recall after such a write probes the kernel's inode lock first.
- **Open:** the race of [K10](k10-append-flag-of-unknown-call.md). After the fix, the same load lost one short record of a hidden caller in 1 of 7 runs.
