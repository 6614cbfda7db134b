# A fill of a punched range deadlocks with the holder of the kernel's lock (open)

- **Found by:** an independent test of hole punches.
- **Cause:** the node has given up its lock without proof that the kernel has zeroed the range, and another node has changed the file. A [fill then waits](new-release-overtakes-hole-punch.md)
  for the kernel's lock of the file, with its page locked. If the lock's holder needs that page, only `zeroedFillTimeout` ends the wait, and the kernel tries a fault two or three times.

| Holder | Trigger | Symptom |
|---|---|---|
| The `fallocate` | Its caller gets no CPU from the reply until a fence, or for 5 s if it is outside the node's PID namespace | A load gives `SIGBUS` after 60 to 90 s, in 5 of 5 runs, and `sendfile` gives `EIO`. 0.4.0 lost the other node's synced write instead |
| A hidden caller's write from a mapping of the range | It takes the kernel's lock before the node's probe, as when it queues behind a rename, and the caller of the `fallocate` is hidden too | It gives `EFAULT` after 60 s. Other calls on the file wait, also another node's synced append. 0.4.0 did not hang |

No run lost data. From reading the code, a [visible caller's write](new-write-from-punched-mapping-deadlocks.md) also hangs if another thread's fill has locked the page,
if it comes from io_uring or `io_submit`, or if the node is not root and so cannot read kernel stacks.
Each of those also needs a `fallocate` whose thread [cannot be seen to have returned](new-crossed-writes-deadlock-after-hole-punches.md): one that is hidden, is a worker of io_uring, or does not block in another system call.

A [caller that only lacks a CPU](new-starved-hole-punch-deadlocks-a-fill.md) now delays the release instead.

These designs were rejected from reading the kernel's source, and none was built:

- **Answering the fill after a timeout.** The waiting `fallocate` then zeroes the newer data, which is the original loss.
- **Failing the fill at once, to unlock the page.** `filemap_fault` repeats a failed read only a fixed number of times, so loads that now succeed after a short wait would get `SIGBUS`.
- **Answering a fill whose bytes in the range are still zeros.** The late reply could erase a local store that follows the other node's write.

`TestFillAfterAHolePunchEndsWhileTheLockHolderNeedsItsPage` is expected to fail. It uses a simulated kernel and clock, in which both holders look alike.
