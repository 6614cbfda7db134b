# An unused descriptor made a rewritten file unfinished

- **Found by:** a tester (a model); E301.
- **Cause:** `O_TRUNC` arrives as a truncation without a handle, and the node applied it to every unused handle of the thread.
- **Fix:** only the thread's latest open gets it, and none if `/proc` shows a `truncate`. The others stay finished, and their first write starts an output as before.
- **Test:** `TestCrashKeepsAClosedFileBesideAnUnusedDescriptor`, `TestCrashKeepsAClosedFileThatWasTruncatedByPathBesideAnUnusedDescriptor`.
- **Cost:** one read of `/proc` for each truncation to 0 without a handle.
