# Truncations of two mapped files deadlocked two nodes for 15 s

- **Found by:** independent test of [an attempt to keep truncations waiting](b17-truncation-deadlock.md#open-that-truncation-returns-before-other-kernels-have-the-size), which had introduced it. No release has it.
- **How it showed:** each of two nodes truncated a mapped file, and wrote from that mapping to the other node's file. Calls took 15 s in 5 of 5 runs.
- **Cause:** a truncation suspended its file's fills, and waited for the other node's refresh. That needed the kernel's lock of the file, held by a write whose buffer faulted on the other file.
  The other truncation had suspended that fill. The node ended a suspension early only for a refresh of the same file.
- **Fix:** the attempt is undone. The longest call of that script then took 0.33 s in 3 runs.
- **Rejected:** an end of the suspension for a slow refresh of any file. That timeout covers only this cycle, and leaves [the loss of reads](new-truncation-drops-pinned-pages.md).
- **Test:** the case "ftruncate on two nodes beside writes from each mapping to the other file" of `TestRequestsDoNotWaitForTheirOwnKernelLocks` failed before.
