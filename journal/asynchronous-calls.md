# io_uring and io_submit

## Problem

The docs said that asynchronous appends could be split or misplaced, but no test had shown it. The first tests through
a real ring did, and found four faults that were on no list. On 7.3 all such transfers go through `fuse_direct_IO`; in 6.12
only those with O_DIRECT do.

| Result | Cause | Now |
|---|---|---|
| An io_uring read of 4,096 bytes from the file `abc` returned 387 bytes, `abcabc...`, on one idle node | `fuse_direct_IO` does not advance `ki_pos`, and io_uring continues a short read up to 128 times | The continuation fails, on which io_uring reports the bytes that it has |
| The same with more than 256 pages, after that fix | The kernel splits the read, and continues it at the offset of its first request | The node takes that offset from the submission queue; see [review.md](review.md#third-review-splices-and-asynchronous-calls) |
| A write that failed with EFAULT or EFBIG removed another node's append | `fuse_do_truncate` sends a SETATTR with the kernel's old size | That SETATTR fails, and the kernel ignores the error |
| Two io_uring writes at offset -1 went to the same offset | `ki_pos` again. `kiocb_done` stores it as the position | The second fails with ESPIPE |
| A series of reads ended at the old size | `fuse_direct_IO` returns 0 at `i_size` | A read raises the size before its reply |
| Another node's append landed inside one of 3 MiB | The node did not know the call's length | It reads the control blocks. For io_uring it expects another piece after a full one |
| `RWF_APPEND` overwrote remote data, and `RWF_NOAPPEND` appended | The request lacks the call's flags | It reads the control blocks or the submission queue |

## Options

| Option | Verdict |
|---|---|
| FUSE_ASYNC_DIO | It would end the continuations. But the pieces of an append would arrive concurrently, and their caller would no longer wait in a call that the node can read. Not run |
| Answer FUSE_POLL, which io_uring sends before each transfer and each continuation | It would also let the node raise the size in time. But Go adds each file that it opens to epoll, so every open would cost another request. Not run |
| Fail a write of an unknown caller at the kernel's old size | That is also the first write of a job whose peers have written later ranges of the file. Not built |
| Refuse io_uring altogether | Needs a read of /proc for every transfer of every caller. Not built |
| **Check /proc only for a request that looks suspect** | Chosen: a read of exactly the missing length at the same offset, a repeated offset, or a truncate through a handle |

Where the evidence can mislead, the node returns an error and not an empty read or a skipped truncate, so a wrong guess costs a
retry. A submission queue is weaker evidence than a control block, because it keeps completed entries and may lose
running ones. `docs/consistency.md` lists what remains.
