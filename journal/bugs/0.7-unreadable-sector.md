# E343, K29: an unreadable sector stalled reads of intact bytes, and a close for ever

- **Found by** a model tester, with a medium error in QEMU, and a review of the documents.
- **Reads.** Each load included the bad chunk as readahead, and was retried for 10 s. A load now makes one attempt, and the read then retries only its own chunks. That stream reads no further ahead in the segment, because a disk takes seconds for each medium error.
- **Writes.** A write to part of such a chunk was retained as during an outage. After 10 s of `ENODATA`, the block layer's medium error, it is now dropped like one to a chunk with a wrong checksum: the `close` fails, and the file is marked.
- **Tests.** `TestReadsBeforeAnUnreadableBlockDoNotWait`, and internal/vfs/unreadable_block_test.go.
- **L160, tried and left open.** Reading the chunk before the reply gives the error to the `write`. Scattered writes of 4 KiB to a cold file over loopback NBD fell from 2,463, 2,216 and 1,757 a second to 1,047, 961 and 612.
  A write during a disk outage then failed instead of being retained. The program gets an error and the file a mark either way.
- **Open.** E500: `EIO`, which is all that an NBD server's page cache reports, can be an outage of one stripe, and a guess would lose accepted writes.
