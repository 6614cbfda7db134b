Status: current, and extended by [mapped-resize](decisions/mapped-resize.md).

# The kernel's inode lock as evidence that a call has ended

## Problem

Three answers depended on how callers were scheduled. The tests hold the caller's CPU with a real-time loop, from before the node's reply.

| Starved call, and then another node's append of one byte | Result | Cause in Linux 6.12 |
|---|---|---|
| `chmod` of 5 bytes | `FIONREAD` returned 5 | `fuse_do_setattr` writes the reply's size, whatever `attr_version` is |
| `open` with `O_TRUNC` | `FIONREAD` missed the byte | With `FUSE_ATOMIC_O_TRUNC`, the same function writes 0 without a request |
| An io_uring append of 3 MiB | The byte landed at offset 1 MiB | The node took 500 ms without a piece for the end of the call |

The same test of `truncate` passed before the change, too.

## Options

The kernel holds the inode's lock until it has applied a SETATTR, and across all pieces of an append. Only the last option was built.

| Option | Verdict |
|---|---|
| A longer timeout | The same fault on a slower machine |
| Refuse a piece that follows another node's data | 0.2.0 did, and failed ordinary appends, because a new call looks like a piece |
| Watch the caller in /proc | Shows nothing for a thread that computes, or is hidden |
| Wait until the node can take the lock | Its next holder can be an `fsync` that waits for the other node's refresh, which waits likewise |
| **Wait for any request that the kernel sends under the lock** | Chosen. If no program sends one, a `setxattr` of the node does. That `fsync` is then the evidence |

The node probes only when a refresh or a release needs the answer, so `chmod` itself pays one pointer. An evicted inode counts as having a pending
reply, so each file's first refresh probes. The probe reaches the file through the caller's descriptor, a file handle, or its name.

An append that is still running after 5 s without a piece loses the lock. Its next piece fails, which makes the call a short write.

`fuse_open` holds no lock between the reply and the truncation, so the node no longer asks for `FUSE_ATOMIC_O_TRUNC`. Truncating an existing file
now takes a SETATTR. The median of open with `O_TRUNC`, write and close was 0.83, 1.51 and 2.12 ms before, and 1.29, 1.89 and 2.21 ms after,
measured as in [late-subscriptions.md](late-subscriptions.md#cost). Creating a file is unchanged.
