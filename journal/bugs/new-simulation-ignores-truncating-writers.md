# A crash marked a file that had only been truncated by its path

- **Found by:** seed 1062 of `TestSeeds`, at e8b9d2b, and a review of b783024, which had blamed the model and counted each truncating node as a writer.
- **How it showed:** a node without a writable handle took the exclusive lock for a truncation, and was fenced before its commit. The file was marked.
  So it was after a crash that followed a successful truncation, if read-only pages or an idle writer kept the lock.
- **Cause:** each new lock counted as having buffered writes, and only the publication of a write, `fsync` or `close` ended that. None follows a truncation by path.
- **Fix:** a lock starts with `WriterIsClean` if the node has no writable handle, or takes it for a page fill. A truncation by path sets that flag, unless it is the `O_TRUNC` of an
  output that is not yet written. The model is again as before b783024: no truncation counts as a writer, not even a pending or failed one.
- **Tests:** `TestDeathMarksNoFileThatWasOnlyCopiedOrTruncatedByPath`, and seeds 1 to 1,500. A model that counted pending and failed truncations passed those seeds without the fix.
- **Cost:** the first buffered write under such a lock takes one more commit.
