# Two leads that broke no promise

Both come from an independent test of client programs. No code changed.

## A setuid bit beside an unpublished write

Other nodes see the bit until the write that clears it is published. The mode and the bytes are in one commit. A second node polled with `read`, `pread`, `sendfile` and a mapping,
after an overwrite and after an append, each followed by `fstat` and `stat`. It never had the new bytes with the bit.

## A write of 8 MiB that took 71 s

Nine workers on three nodes rewrote the same files with 18 MiB free. In a repetition of 200 s that timed each `write` of 8 KiB, the slowest program took 44 s for 752 calls, of which 11 waited for 0.9 to 6.5 s.
No call of the 21 programs that ran over 8 s took over 9.8 s, and each of those ended with `ENOSPC`. So this is no livelock: each call that finds no space waits for reclamation,
and succeeds if another worker has freed some. The runbook now says that these waits add up.
