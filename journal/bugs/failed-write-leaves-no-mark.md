# `PROGRAM > tmp && mv tmp out` published a partial file without a mark

- **Found by:** independent test of pipeline idioms. The crash case was a regression of the fix of [K17](k17-synced-file-marked-after-crash.md); 0.4.0 has the fence case.
- **How it showed:** a C program printed, computed for 8 s, and returned from `main`. After a crash of its node, the write of stdio's last buffer failed inside `exit`, and `mv` published
  196,608 of 200,000 bytes. After a pause, some writes failed and later ones succeeded, so a program that checked `fclose` published a file that lacked its middle.
- **Cause:** only the loss of a buffer counted, as if programs saw the error of each `write`. Any publication made the writer clean, and a write that a fence failed left no trace.
- **Fix:** a writer is clean only while the program has synced every write that it has issued. So only `fsync`, `close` and synchronous writes set `WriterIsClean`.
  An unsynchronized write that a fence fails counts as buffered and lost: it fails its descriptor and marks the file. A fence that fails no write and discards no buffer still leaves no mark.
- **Same mistake:** a truncation by path made an unsynced writer clean. A rejoin removed the mark of an unsynced file whose descriptor had failed with its advisory lock.
- **Tests:** `TestWriteThatAFenceFailsMarksTheFile`, `TestLostAdvisoryLockKeepsTheMarkOfAnUnsyncedFile`, and a new case of `TestDeathMarksNoFileThatWasOnlyCopiedOrTruncatedByPath`.
  `TestDeathMarksOnlyAFileWithBufferedWrites` had asserted the bug in its case "published by age", and now requires the mark. `TestFenceMarksNoFileThatLacksNoBufferedWrite` guards against wrong marks.
- **Cost:** a crash marks an idle, unsynced log, as in 0.4.0. A program that repeats a `write` after a fence must open the file again. If another node has rewritten a file that
  the fenced node had synced or released, a failed write marks the new content. A `close` beside another writer takes one more commit.
- **Open, as in 0.4.0:** at a crash, only the exclusive lock stands for unsynced output. So no mark follows if a recall, a rejoin or the close of a duplicate descriptor has ended that lock,
  or over 1 s after a shared append. `TestUnsyncedOutputWithoutTheLockIsMarkedAtTheEndOfItsNode` shows the first. No fix was tried: the open-writer key would need a
  clean flag that each sync, rename and rejoin handles. A mark at the recall would fail the rename that has caused it. A [clean stop](clean-stop-leaves-no-mark.md) has its own rule.
