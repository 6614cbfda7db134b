Status: accepted.

# Admit a split write whole

## Problem

The kernel cuts a write at 256 pages, and the node keeps the file's lock until the last piece. Between two pieces the kernel faults in the buffer. That fault
could wait for the caller's mmap lock, whose holder waited for the node that waited for this lock: a stall of 20 s and a torn append (L11). An unreadable page
ended the call without a request, so a synchronous write returned before other kernels had the size (W4).

## Options

| Option | Verdict |
|---|---|
| Raise `fs.fuse.max_pages_limit` | It is machine-wide, absent from 6.12, and calls can still exceed it |
| Copy the whole buffer at the first piece | Up to 2 GiB for each call, and a later fault would report a short count for data that is all written |
| Let every synchronous piece wait for the subscribers | Their refresh can need the lock. 0.5.0 ended that deadlock with timeouts (W3) |
| **Read one byte of each remaining page before the first piece takes the lock** | Chosen. An unreadable page gives `EFAULT` without an effect |

Reading was not enough: L11's test still tore an append after 20 s. A read of an untouched anonymous page maps the shared zero page, which the kernel's lockless pin does not accept,
so the kernel still needed the mmap lock. For an append, the node now finds those pages in `pagemap` and takes a write fault on each, with a `process_vm_writev` whose source is null and so copies nothing.
That makes the untouched part of such a buffer resident in the caller. An untouched mapping that is read-only keeps the zero page, and counts as evicted below.

The reads run on an isolated thread, because the buffer can be a mapping of this mount. `RLIMIT_FSIZE` also ends a call without a request, which the plan had missed, so the length takes it into account.
With every length known, the handling of unknown ones went: three timeouts, and the guess that a rename holds the kernel's lock.

## What remains

A page can be evicted or unmapped after its admission. The tests of signals and of a killed node now evict one on purpose. After an eviction that stalls for 20 s, other nodes can
see or change the file, and the call then returns a short count. stdio would append the rest behind the other node's data without an error, so a cut append now fails its descriptor and marks the file. After an unmapping, a synchronous call has published its pieces, but other kernels get the size only with the next `fsync` or `close`, or in the background. That stays listed as W4.

## Controls on ext4

A 128 MiB image on Linux 7.3.

| Row | Run | Result |
|---|---|---|
| L19 | An `O_SYNC` append of 128 MiB to a file system with less space | It returned 37,748,736, those bytes stayed, and `close` and `rename` succeeded. leasefs refuses an append whole if it cannot reserve it, and marks a file whose call is cut |
| W15 | `fstat` and `pread` during one append of 64 MiB | 31 partial sizes were readable, in each of three runs |

## Why W4 stays

`fuse_direct_io` ends the call without a request if it cannot pin the next piece, and a server cannot keep a program from unmapping memory. So any piece can be the last, and only a wait for the
subscribers before each reply would be complete. A subscriber's refresh can need the file's lock, which must be kept for the call to stay whole; no order of replies satisfies both. What is left needs
a program that unmaps or truncates a buffer while its own call reads it. The data is saved, `read` and `stat` are current, and the `fsync` and `close` that promise 2 names still wait.
Not tried: stopping the caller with ptrace at the end of each such call, which fails for a traced program.
