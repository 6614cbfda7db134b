# `stat` of a marked output lacked its extra byte

- **Found by:** two model testers.
- **How it showed:** `rsync` had copied a running job's output, whose node then died and was fenced. Two of three nodes still reported the true size, so `rsync` exited with 0. `stat64` through `int 0x80` in a 64-bit program also had the true size.
- **Cause:** a `stat` skipped the writer's probe if the size included an unsaved byte, and relied on the reader's `open`, which `rsync` never makes. `/proc` shows the number of an `int 0x80` call without its ABI, so that was not recognized as a `stat`.
- **Fix:** in that case a `stat` reads the writer's alive and silence keys, and counts the byte if they show a failure. The first version then sent a probe, so `ls -l` fenced a paused writer, as a model tester found (`TestStatOfUnsavedBytesFencesNoPausedWriter`). `Call.IsUntranslatedStat` covers the i386 numbers. The guess that 32-bit programs were affected too was wrong: their case of the test passed without the fix.
- **Test:** `TestStatAloneShowsTheFailedWriterOfUnsavedBytes`, `TestStatOfThe32BitABICountsTheUnreadableByte`.
- **Cost:** one store read for a `stat` of another node's running output with unsaved bytes. Other files cost nothing.
- **Rejected or left open:** checking only for a revocation would miss a dead node that nobody has needed to fence. Probing at every `stat` would make each `ls -l` wait for the writer. Until a peer has confirmed the silence, such a `stat` answers as for a running job.
