# T1, T2: the checker accepted stale sizes and lost data that returned

- **Found by** an independent review of the checks against the promises.
- **Symptom.** A stale `lseek` passed if it overlapped any call of its node. A node could return its own failed write forever, and one failed append
  switched off that node's check for torn sizes.
- **Cause.** The checker backdated `lseek` for a race in the kernel, and had no end for the time in which a failed write is buffered.
- **Fix.** `lseek` is checked like any read. A failed write is buffered until its node has made a later write of the object durable, or another node has read it.
  A size must be the end of a record, plus whole records that the reader's node may have buffered.
- **Remains.** The `archives` workload writes each file once, so a failed extraction has no such end.
- **Test.** "stale lseek beside a stat", "lost data returns" and "torn size beside it" in `test/history/check`.
