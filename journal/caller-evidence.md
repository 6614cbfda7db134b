Status: current, except that its handling of hidden callers is superseded by [identified-callers](decisions/identified-callers.md).

# What evidence from /proc may decide

## Problem

Each call site read and interpreted /proc by itself. All of these were reproduced on 0.3.0's logic, except the last:

| Result | Cause |
|---|---|
| An overwrite through a registered file was appended: `123AB` for `1B3A` | A completed `RWF_APPEND` entry was still in the queue |
| Writes to one offset failed with ESPIPE | A completed entry had the offset -1 |
| An io_uring read across the end of a file failed on Debian's 6.12 | The node expected a repeated offset, but that kernel advances it |
| A hidden caller's `pread` failed | One io_uring read marked the handle for good |
| A rename replaced another user's file in a sticky directory | The caller had `CAP_FOWNER` in a user namespace of its own |
| A hidden former owner could `fchmod` | An unreadable capability counted as present |
| 32-bit calls were decoded with 64-bit numbers | /proc/TID/syscall does not name the ABI |

The rule is now that such evidence may select a faster path, or turn an undecidable request into an error. It places no data
if it can be stale, and grants nothing if it is missing.

## One reader

Package `procinfo` caches up to 2,032 descriptors in 127 sets; the old cache had 61 direct-mapped slots. `BenchmarkReadCall`, which
rotates through 500 blocked threads, took 3.9 µs a call without an allocation (one run, on a shared 32-core VM).

A thread whose stack pointer and program counter are both below 4 GiB was unknown at first, and is
[now decoded](uncovered-calls.md#32-bit-programs). A 64-bit program that uses `int 0x80` is still decoded wrongly.

## Queue entries

| Option | Verdict |
|---|---|
| Stop reading queues | `RWF_APPEND` would silently overwrite another node's append, and writes at offset -1 each other. Not built |
| Place a write if an entry matches its length and data | A completed entry can match too, if a buffer is reused. Not built |
| **Read them only to refuse, or to hold a lock longer** | Chosen |

A write that may have an overriding flag succeeds if both meanings put it at the same offset. Otherwise `RWF_APPEND` gets EAGAIN, after the
node has refreshed the kernel's size, and `RWF_NOAPPEND` gets EOPNOTSUPP. The cost is that both used to succeed on a plain descriptor. The gain
is that registered files, on which they misplaced data, now get the same errors. ESPIPE needs the newest entry that fits the request to have the offset -1.

## The probe

Two builds of 7.3 differ, so the version says nothing. At mount the node reads two bytes from a synthetic file of one, through a ring, for each
combination of `O_DIRECT` and `O_NONBLOCK`. The file is on the live mount, because a second mount would need fusermount3 again and could outlive a crash.
A descriptor without a defect skips all tracking. If a sandbox refuses io_uring to the node, every guard stays on.

For a hidden caller on a defective kernel, each refusal now needs its own POLL from `io_arm_poll_handler`.

## Racing renames without a thread id

If another node makes the same rename between the kernel's two lookups, both find one inode, and the kernel reports success without a request.
The second lookup needs another node id, but `open` of that id needs an ESTALE retry, of which there is only one. Only the last option was built:

| Option | Verdict |
|---|---|
| Use the other id whenever a file appears under a new name | A reader of a file that is replaced often can get ESTALE twice |
| Count the lookups that no GETATTR or OPEN has followed | Another thread's `fstat` cancels the rename's lookup |
| Wait for an entry invalidation, which takes the directory's lock | It needs the lock exclusively, so it also waits for an ordinary lookup |
| **Take the shared lock with a lookup of an impossible name** | Its arrival proves that no rename runs. After 20 ms without it, the file gets the other id |

`TestRacingRenamesOfOneFile` failed within 0.2 s before. It then passed 1,800 races of four hidden callers at a load average of 100 on 32 cores.
FIFOs and sockets [get ESTALE instead](uncovered-calls.md#removals-without-a-thread-id), because the kernel opens them without a request and pairs their ends by node id.
