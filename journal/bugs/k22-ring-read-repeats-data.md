# K22: an io_uring read into many buffers repeats data

- **Found by:** independent test of the known bugs, on Linux 7.3.
- **How it showed:** a READV of 1,024 buffers returned 129,000 bytes from a file of 1,000.
- **Cause:** that kernel continues a short read from its first offset. The node recognized a split read only by requests of 1020 KiB or more, but the kernel also cuts after 256 buffers.
- **Fix:** after any short read of io_uring, the node takes the first offset from the newest entry that can have sent it.
- **Test:** `TestRingReadsIntoManyBuffersEndWithTheFile`.
- **Cost:** on kernels with the defect, each short read reads `/proc` once.
- **Open:** a hidden caller's entries are not readable, so its read still repeats data. The test expects that failure.
- **Rejected attempt:** taking any read that follows a short read and a POLL for the continuation passes that test. From reading, another read of the same batch
  would then get `EINTR`, and the real continuation would repeat data also for small reads, which work today.
