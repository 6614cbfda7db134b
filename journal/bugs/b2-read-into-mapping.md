# B2 and K41: a read into a shared mapping

- **Found by:** independent tests of file contents, of real programs and of the earlier known bugs. K41 came from reading the code.
- **How it showed:** up to 1,266 of 8,192 pages of the output were zeros if another node called `stat` meanwhile (B2). The blocked event loop of K41 was never reproduced.
- **Cause:** the kernel pins the destination before it sends the request, and an invalidation removes pinned pages from their file.
- **Fix** (`fusefs/mapped_buffer.go`): the node also stores the data through the caller's address space, and reads it back.
  K41 cannot occur: the mount does not negotiate `FUSE_ASYNC_DIO`, so the submitting thread, and not the node's reply, locks the buffer's pages.
- **Tests:** `TestReadIntoAMappingBesideInvalidations`, `TestDirectReadIntoAMappingEndsWithinItsSubmission`.
- **Cost:** such a read copies its data three times.

## What remains

The node cannot find the buffer of io_uring or of a hidden caller, and gets no request for a read from another mount or file system. Every `mmap` of the file invalidates
without a request, so no server can prevent the loss. `TestReadFromAnotherMountIntoAMapping` shows it.

[A later decision](../decisions/pinned-and-spliced-pages.md) has what remains today.
