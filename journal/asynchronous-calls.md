Status: superseded by [identified-callers](decisions/identified-callers.md).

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
| FUSE_ASYNC_DIO | Built and removed; see [below](#fuse_async_dio) |
| Answer FUSE_POLL, which io_uring sends before each transfer and each continuation | It would also let the node raise the size in time for io_uring, though not for `io_submit`. But Go adds each file that it opens to epoll, in a raw system call. So every open would cost another request, and a pause of the node would stall the whole program. Built only for hidden callers |
| Fail a write of an unknown caller at the kernel's old size | That is also the first write of a job whose peers have written later ranges of the file. Not built |
| Refuse io_uring altogether | Needs a read of /proc for every transfer of every caller. Not built |
| **Check /proc only for a request that looks suspect** | Chosen: a read of exactly the missing length at the same offset, a repeated offset, or a truncate through a handle |

Where the evidence can mislead, the node returns an error and not an empty read or a skipped truncate, so a wrong guess costs a
retry. A submission queue is weaker evidence than a control block, because it keeps completed entries and may lose
running ones. It no longer places data; see [caller-evidence.md](caller-evidence.md). `docs/consistency.md` lists what remains.

## Hidden callers

In 0.2.0 a caller whose /proc/TID/syscall the node could not read counted as io_uring. Three ordinary sequences then got
EINTR, and `fclose` dropped its buffer in one. A READ or WRITE has no field that differs: `fuse_direct_io` sends the descriptor's
flags and `current->files` in both cases. The evidence had to come from other requests.

| Sequence | Evidence now |
|---|---|
| A short read, then one of the missing length | /proc/TID/maps, which Yama does not restrict, shows whether the process has a ring. That was not run, because the test kernel has no Yama. For thread 0 the node answers POLL. `io_file_supports_nowait` asks for exactly `EPOLLIN`, which `poll` never does |
| A failed write, then `ftruncate` | `do_truncate` first reads `security.capability`, and `fuse_do_truncate` does not. The latter also always asks for the kernel's own size. A `fallocate` sets `S_NOSEC`, which suppresses the read, but has made one itself |
| A full append, a remote one, and a local one | None. The third request is now appended in any case. Refusing a real piece gave a short write, whose rest stdio would append after the remote data too |

The first two need no queue entry, so they also ended the repeated data of large reads and the truncation after EFAULT, for hidden
callers and for registered files. Short and split reads now share one list.

## FUSE_ASYNC_DIO

With this flag `fuse_direct_IO` returns `-EIOCBQUEUED`, so io_uring continues no read, and all tracking of short reads could go. It is in
f5576b9, 3377ced and 1e1d0d4; 36753ff removed it. Random 4 KiB transfers by `io_submit` on a 256 MiB file, in µs each, from five
alternating runs with 2 nodes on tmpfs on an 8-core VM:

| | Without | With |
|---|---|---|
| Reads, depth 16 | 259-308 | 32-45 |
| Writes, depth 16 | 207-228 | 74-86 |
| Writes, depth 1 | 228-261 | 235-278 |

fio's verification, fsx, fsstress and pjdfstest passed. It still had to go:

- The submitter of an overwrite does not wait, so /proc shows its next call. If that was an append, the overwrite was appended.
  I compared the request with the call's buffer, and my test passed because it used different data. With one buffer for both, a review lost
  181, 17 and 190 of 200 overwrites in three variants. For the same file and data, /proc has nothing that tells the two apart.
- The kernel cuts a read at its own size, rounded up to 1 MiB, so a read of an extended file came back short. I first adapted the test, which
  was wrong. EAGAIN after raising the size made io_uring repeat the read, but reached callers of `io_submit` and `IOSQE_ASYNC`.
- The pieces of a write arrive together and need ordering, each completed read makes the kernel drop attribute replies, and by the source
  no signal interrupts an extending write.

It becomes usable if a kernel sends `IOCB_APPEND` in the request.

## Cost of the checks

A request that repeats its offset reads /proc/TID/syscall. In 0.2.0 it also made a `statx` through /proc/TID/fd, which was most of the
cost. A `pread` or `pwrite` of the request's length now skips that; `read` after `lseek` does not. Cached 4 KiB calls in µs, measured as above:

| | Alternating offsets | One offset, 0.2.0 | One offset, now |
|---|---|---|---|
| `pread` | 33-42 | 74-83 | 41-51 |
| `pwrite` | 36-43 | 66-72 | 36-51 |
