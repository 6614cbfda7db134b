Status: accepted.

# Serve only calls that the node can identify

## Problem

A FUSE request omits the flags and length of its call, and whether io_uring has sent it. 0.5.0 read those from `/proc` where it could, and
guessed where it could not: for callers outside its PID namespace, for a node that was not root, for io_uring, and while it lacked descriptors.
Fourteen known issues were such guesses, each with a test: L8 to L12, L18, L19, L24, W3, W4, W9, W11, W15 and E35. Every fix of one trigger had added a timeout.

## Hidden callers

| Option | Verdict |
|---|---|
| Mount only in the initial PID namespace | Rejected: a node must run in a container |
| Require `CAP_SYS_PTRACE` | Rejected: containers lack it by default, and root can still inspect root. Without it, each request reads `/proc/TID/syscall` first |
| Refuse only `open` | Not enough. `rename`, `unlink` and `link` need no descriptor, and one can be inherited or sent through a socket |
| Refuse every request | A failed revalidation of a directory detaches the mounts below it, also for other callers. A container runtime must find the directory to bind. A refused FLUSH or unlock would keep data or a lock |
| **Refuse all but directory walks, `statfs`, sync, unlock and close** | Chosen; `hidden_caller.go` |

The lookup of a file is refused too, because the kernel completes a rename without a request if both names lead to one inode. That unhashes the file's
dentry, as another node's rename does. An inherited descriptor gives `EACCES` and marks nothing, because its caller gets the error. A fill for a hidden caller
fails, and another caller of that page then repeats it. Pages that are already cached need no request, and are as fresh as for any caller.

A loop device on a file of a containerized node no longer works, because its worker has no id there.

## up without root

`up` and `down` repeat their whole command line through one `sudo`, and root runs the replicas and `format` as the user. One `sudo` for each node
would put sudo's pid into `cluster.json`, and Ctrl-C would ask for the password again once the ticket has expired. A user cannot signal the privileged
copy, so that ends with its standard input, also after `SIGKILL` of the parent. Checked with Debian 12's sudo 1.9.13 and `use_pty` in a private mount namespace, without a password:
`up`, `status`, `bench publish`, Ctrl-C on a terminal, `down`, and `rm -r` by the user. The tests use a stand-in that needs no setuid file.

## Telling io_uring from a system call

The call in `/proc/TID/syscall` does not tell: io_uring runs transfers at the end of unrelated calls. The kernel stack does, so the node reads it once for
each handle and descriptor, and for any request that does not match its call. It also shows an `int 0x80`. Root of a user namespace cannot read it, and
then takes a process with a ring for io_uring unless its call is a transfer.

While the node lacks descriptors, it closes its cached ones and then waits. Failing the write, as first planned, would fail an ordinary call.

## Which asynchronous transfers are served

| Attempt | Result |
|---|---|
| Refuse io_uring altogether | Not built. fio has no fallback, and libuv 1.46 has none either |
| Serve only what the request itself proves whole | That is under 256 bytes, because 256 buffers of one byte fill a request |
| Serve a request that equals a queue entry, and refuse longer entries (0e9c8bc) | `fio --ioengine=io_uring --bs=1M` failed: its buffers are not aligned, so they span 257 pages |
| Track long transfers, with no probe of the kernel | A repeated large read across the end of a file got `EINTR` on 7.3, where the expected continuation never comes. Every READ needed `/proc` |
| **Track long transfers, and keep the probe** | Chosen |

I had assumed from the older journal that the test kernel does not advance `ki_pos`. This build of 7.3 does. Linux 6.12 does not with `O_DIRECT`: `fuse_direct_IO`
updates a local copy. io_uring then continues a short read *or write* at its first offset, so `ringProgress` refuses a request that can be such a continuation.

- An entry never decides where data goes. A write is positional only if its offset differs from the kernel's size, at which the kernel sends every append.
  Otherwise it is served only at the true end of the file, where both meanings agree.
- So an `O_APPEND` write by io_uring fails after another node's append: it could be `RWF_NOAPPEND` at the old end. The errno was first `EAGAIN`, on which libuv fails.
  libuv 1.48 repeats `EOPNOTSUPP` as a system call: 400 of 400 appends from two nodes arrived. Node.js 20.20 has libuv 1.46, and with `UV_USE_IO_URING=1` it reports the error for a log that two nodes share.
  Its default, and reads, writes and appends on one node at a time, work.
- Any entry that can have sent the request with another meaning refuses it, however old. "The newest decides" would serve the first piece of a long read as a short one of the same batch.
- `io_submit` blocks during its transfer, so its control blocks are as stable as a vector. A long overwrite has known offsets. A long append has none, and is refused.
- After a failed asynchronous write, the kernel truncates the file to its own old size. Nothing tells that from `IORING_OP_FTRUNCATE`, so both are refused.

### An overwritten entry beside an equal one (L9)

If a running entry is overwritten *and* another entry has the offset and length of its first request, the node takes the second for it. A test on Linux 6.12 with `O_DIRECT` showed the damage: the node refused
the second MiB as unidentified, and served its continuation at offset 0.

| Rule without the program's memory | Verdict |
|---|---|
| Refuse each request that can be cut | A vector of 256 bytes can be, and a request does not show its page count. That breaks fio at 4 KiB |
| Take the length from `write_bytes` in `/proc/TID/io` | The kernel adds it before the first request, but the earlier value is unknown, because other files count too |
| Serve only a worker's blocking attempt, which `io_wq_submit_work` never continues | The node can force that only by refusing the earlier attempts, each with its data |
| **After a failed request that can be a later piece, refuse its data at each lower offset** | Chosen, where the kernel does not advance offsets; `short_write.go`. A write that ends at `RLIMIT_FSIZE` is refused there too, because the kernel shortens it without a request |

So no answer of the node leads to a misplaced continuation. A long write can still interleave with another node's overlapping one, as direct writes do on ext4.

An append beside an equal positional entry went to the old end if a refresh replaced the kernel's size before the node had read that. I first took this for impossible too, but the two need not be told apart.
The node keeps each size that the kernel can have had since the previous holder of its lock, and a write at one of them fails once with `EAGAIN`, as one at the present size already did. Local resizes and writes remove the lower sizes, so fio's layout causes no refusal.

One case remains, beside the overwritten entry and the equal one. The second MiB of the buffer is unmapped when `fuse_get_user_pages` reaches it, and mapped again for the continuation.
The node gets 1 MiB at offset 0 twice, and no other request. A program that writes one block twice sends the same requests and has the same memory.

| Mechanism | Why it does not tell them apart |
|---|---|
| The request | `fuse_send_write` passes an offset, a length and `fuse_write_flags`, which has neither `RWF_APPEND` nor the call's length |
| `/proc/PID/mem`, `fdinfo` of the ring | The kernel's copy of a consumed entry is in `struct io_kiocb`, which neither shows. The counters do not say which entry has completed |
| `/proc/TID/stack` | With `IOSQE_ASYNC`, a first attempt and a continuation both run in `io_wq_submit_work` |
| `/proc/TID/io` | Other writes of the thread change it by any amount |
| Open flags and notifications | None selects the path in `fuse_direct_write_iter`, which depends on the program's `O_DIRECT`. With `FUSE_ASYNC_DIO`, an extending write still blocks and is continued |
| Signals, `ptrace` | The entry is consumed before the node learns of the write, a worker cannot be traced, and SQPOLL needs no system call |

Only a refusal of the ordinary program would close it.

fio 3.33 verified its data with io_uring and libaio at 4 KiB to 4 MiB, with `O_DIRECT`, batches, registered files and buffers, and SQPOLL. The tests of short transfers and offset -1 also passed on Linux 6.12.

## Cost

Microseconds for each call at depth 1, one node, three alternating runs of 2 s on four cores of a busy machine. Only the last column shows a difference beyond the noise.

| | `pread` 4 KiB | `pwrite` 4 KiB | `write` 4 MiB | io_uring write 4 KiB | libaio write 4 KiB |
|---|---|---|---|---|---|
| 0.5.0 | 23; 74; 39 | 225; 195; 176 | 8,264; 4,348; 4,926 | 690; 532; 633 | 205; 162; 179 |
| Now | 39; 72; 85 | 215; 164; 207 | 8,403; 5,102; 5,714 | 560; 615; 608 | 237; 230; 232 |

Each `open` and WRITE reads `/proc/TID/syscall`, and the first WRITE of a handle reads the stack. The main job was not timed.

## A rename during another node's close (W11)

Between a close's commit and the subscribers' acknowledgements, a third kernel has the old size. It keeps that if the writer dies in between. The record does not show whether its writer has finished notifying.

| Option | Verdict |
|---|---|
| A key or flag for a running notification | On paper. Former lease holders are known only after the commit, so every change of an existing file would need it, and a second commit to remove it |
| **A node trusts only the versions that it has notified itself** | Chosen. The first rename, link or `fsync` of another node's version costs one more commit, and waits for each subscriber, a dead one until its fence. The writer's own rename costs nothing |

The rename of a directory skips the files that have no subscription key and are older than all read horizons. The kernel's retry of a rename cannot stall again, so each retry now starts with `Reserve`.
If the version changes after that, the wait is under the kernel's locks, and ends with `EBUSY` after 20 s.
