# The blocks of a failed write were reused although it could still land

- **Found by** a model tester, by reading. It was shown with a simulated transport, and not with a real one.
- **Symptom.** A write that the host had given up on overwrote a chunk of another node.
- **Cause.** After a timeout or a lost link, the kernel fails a write without the disk's reply. The area was released as usual. A successful repetition does not help, because the blocks can be freed later.
  A failed asynchronous write was even repeated with `pwrite` without any report.
- **Fix.** `EIO`, `ETIMEDOUT` and `ENOLINK` of a block device wrap `disk.ErrWriteUnsettled`, and the incarnation keeps those areas.
- **Test.** `TestFailedWriteThatLandsLateDamagesNoChunk`.
- **Cost.** Blocks of those areas that are freed or abandoned are not used until the node's next reload or mount, although `df` counts them as free. The node logs each area.
- **Open.** L180: the end of the incarnation releases them. Nothing that the host can send proves that an old connection will deliver nothing, and after a crash nobody knows of the failure.
  A write that multipath repeats on another path is not reported to the node at all.
- **Rejected on paper.** A fence of the node itself, as with NBD, would discard the buffered writes after every error. A delay is a guess at the transport's timeouts.
