# Two readers got EIO for a mark that did not apply

- **Found by:** testers (models); E102 and E202.
- **Cause:** a fence marks an unlinked file although its writer continues, and only `O_RDWR` descriptors were exempt. A reader's close judged the record of its last read.
- **Fix:** the node remembers the incarnation that its intact writers have outlasted, and disregards that mark until one of them fails. A close that would fail reads the record again, and succeeds if only the mark has changed.
- **Test:** `TestFenceFailsNoReaderOfAnUnlinkedFile`, `TestFenceFailsTheReaderOfAnUnlinkedFileThatLosesAWrite`, `TestReaderClosesAnOutputThatAnotherNodeHasAccepted`.
