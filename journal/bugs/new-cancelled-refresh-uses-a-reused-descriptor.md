# A cancelled refresh could use another file's descriptor

- **Found by:** review of the [node's own descriptors](new-reused-descriptor-skips-a-refresh.md). No run on a mount has shown it.
- **Cause:** the stat runs on an isolated thread, and can outlast its context. The caller then closed the descriptor that the stat's path named, and the next `open` got that number.
  The stat, or the node's read of the kernel's size for its reply, then reached another file. The probes of the kernel's lock and of writeback had the same mistake.
- **Fix:** `runOnPath` gives each of the three a descriptor of its own, and closes that when the task has returned.
- **Cost:** an `open` and a `close` for each, which send no request. The time was not measured.
- **Test:** `TestCancelledRefreshKeepsItsFile` failed before.
