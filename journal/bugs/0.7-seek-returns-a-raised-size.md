# A seek returned a size that the watchdog had raised

**Found by** `TestRandomFaults/etcd`, once, on a host with 50% steal time: `lseek(SEEK_END)` gave 4,295,018,784 for a file of 51,488 bytes. 0.6.0 has the same code.

**Wrong guesses.** The background refresh after a reload, and the new check of seeks after a loss. The record had no reload, but the node was killed at that instant.

**Cause.** The kernel reads its size when the caller runs again after the reply to the seek's GETATTR. After the node's death the watchdog raised all sizes by 2^32 at once, and
the raise also makes the kernel ignore that reply. During a lapse it waited for 1 s after each such reply, which is only a guess of when the caller has run.

**Fix.** The state records the thread of each file's last seek, in the word that counts the replies, so its layout is unchanged. Before any raise the watchdog sees that thread blocked, gone,
or using 1 ms of CPU time. After a death it also waits until no thread of the node can still write a reply. Other files are raised meanwhile.

**Cost.** A file keeps its old size in the kernel (W2) until its seeking thread has run. No request makes another system call.

**Test.** `TestStarvedSeekReturnsNoRaisedSize` gave 4,294,967,303 in 4 of 4 runs without the fix. No test covers the lapse, which uses the same function. A splice has a similar window, without a request (W8).
