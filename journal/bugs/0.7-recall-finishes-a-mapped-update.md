# A recall or a stop removed the protection of a mapped file

- **Found by** two model testers.
- **Symptom:** after `ls -l` on another node and a crash, or after a clean stop, `mv` delivered a half-written file.
- **Cause:** only `WriterHasPages` stood for the stores, and each release of the lock cleared it. The exit after a `SIGBUS` counted as the close of a finished output.
- **Fix:** a writeback makes its handle [unfinished](../decisions/who-finishes-a-file.md), and a failed page fault turns the close into a mark.
- **Tests:** `TestRecallOfPagesDoesNotFinishAMappedUpdate`, `TestOnlyTheWriterFinishesItsFile`.
  `TestCleanStopMarksNoFileWithDirtyPages` asserted this bug. Two tests replace it: the same stores are published and marked, and after an `msync` they are not marked.
- **Cost:** after a recall, the `msync` or close needs a commit to remove the entry. A mapping with stores that are neither synced nor closed is now marked at a clean stop.
