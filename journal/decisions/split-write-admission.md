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
| Only let every synchronous piece wait for the subscribers | Their refresh can need the lock. 0.5.0 ended that deadlock with timeouts (W3) |
| **Read one byte of each remaining page before the first piece takes the lock** | Chosen. An unreadable page gives `EFAULT` without an effect |

Reading was not enough: L11's test still tore an append after 20 s. A read of an untouched anonymous page maps the shared zero page, which the kernel's lockless pin does not accept,
so the kernel still needed the mmap lock. For an append, the node now finds those pages in `pagemap` and takes a write fault on each, with a `process_vm_writev` whose source is null and so copies nothing.
That makes the untouched part of such a buffer resident in the caller. An untouched mapping that is read-only keeps the zero page, and counts as evicted below.

The reads run on an isolated thread unless `pagemap` shows only resident anonymous pages, because the buffer can be a mapping of this mount. `RLIMIT_FSIZE` also ends a call without a request, which the plan had missed, so the length takes it into account.
With every length known, the handling of unknown ones went: three timeouts, and the guess that a rename holds the kernel's lock.

## What remains

A page can be evicted or unmapped after its admission. The tests of signals and of a killed node now evict one on purpose. After an eviction that stalls for 20 s, other nodes can
see or change the file, and the call then returns a short count. stdio would append the rest behind the other node's data without an error, so a cut append now fails its descriptor and marks the file.

## Controls on ext4

A 128 MiB image on Linux 7.3.

| Row | Run | Result |
|---|---|---|
| L19 | An `O_SYNC` append of 128 MiB to a file system with less space | It returned 37,748,736, those bytes stayed, and `close` and `rename` succeeded. leasefs refuses an append whole if it cannot reserve it, and marks a file whose call is cut |
| W15 | `fstat` and `pread` during one append of 64 MiB | 31 partial sizes were readable, in each of three runs |

## The size after a short synchronous write (W4)

`fuse_direct_io` ends the call without a request if it cannot pin the next piece, and a server cannot keep a program from unmapping memory. So any piece can be the last, and each one waits for the subscribers.
A subscriber's refresh can need the file's lock, which must be kept for the call to stay whole. I had concluded that no order of replies satisfies both. But the wait need not be in a request:
once a release has waited, the node stops the caller at the end of its call, as for a [truncation](mapped-resize.md), and waits there.

A traced caller, io_uring and `io_submit` keep waiting in the piece. An overwrite then gives up the lock after 250 ms, and an append after 20 s. Both continue unless another node has written meanwhile.
Stopping every such caller was rejected, because a debugger cannot attach meanwhile.

The first version killed a caller whose node died before the stop, as a truncation's is. A fault run then lost a recorder at the death of its node, most likely for that reason or in a restarted append, so writers now survive.
Such a call is cut by its node's death: it returns a short count, every later call on its descriptor fails, and the other kernels get the size with the next rename, link or `fsync`, as after any writer's death.
