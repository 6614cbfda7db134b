# The writeback probe of a huge sparse file spins without end

- **Found by:** independent test of [the probe](new-late-writeback-beside-a-close.md), on Linux 6.12. No release has it.
- **How it showed:** after one store to a mapping of a file of 2^60 bytes and another node's read, about 24 threads of the node stayed busy, and its heartbeats timed out.
- **Cause:** each probe made one read for each GiB of the file's size, and did not end with its caller's timeout.
- **Fix:** it reads only each GiB in which the node has filled a page under that lock, and ends with its caller.
- **Test:** `TestRecallProbesOnlyTheFilledRegionsOfASparseFile`.
