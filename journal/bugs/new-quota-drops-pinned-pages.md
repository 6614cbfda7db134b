# A quota or a large fallocate lost the data of a read into a mapping

- **Found by** the independent test of the fixes of preallocation. Both triggers came from fixes; 0.4.0 has neither.
- **Symptom.** After an `O_DIRECT` read from a local file into a mapping, pages kept their old content, although `msync` and `close` succeeded and nobody else used the file.
  5 of 51 files beside another node's large `fallocate`, and 27 of 29 sparse files under a quota that was never reached.
- **Cause.** An announced preallocation and the renewal of the credit for mapped holes dropped the file's pages. The read had pinned them, and then filled pages that had left the page cache.
- **Fix.** An announcement drops no pages any more. A fill whose caller is in an `O_DIRECT` read takes no credit, so it starts no drop. Then 0 of 35 and 0 of 30 files lost data.
- **Test.** `TestLargeFallocateKeepsReadsIntoAMappingOfAnotherFile`, `TestDirectReadIntoASparseMappingUnderAQuota`.
- **Cost.** Under a block limit, each writable fill of a sparse file inspects its caller. Two milder bugs return, whose tests are expected to fail: a `fallocate` does not count unsynced stores
  (`TestLargeFallocatePublishesTheMappedStoresOfOtherNodes`), and an `O_DIRECT` read can pass a limit by its length (`TestByteLimitBoundsADirectReadIntoAMapping`).
- **Open.** The renewal still loses a read by io_uring, `io_submit` or a hidden caller, one from another mount without `O_DIRECT`, and one into a file whose holes have also had ordinary faults.
  A writeback cannot replace the drop, because the clean pages of holes stay writable without a request. `TestReadFromAnotherMountIntoASparseMappingUnderAQuota` is expected to fail.
