Status: built. Closes W10, and the log that nodes append to in turn.

# A loss that nobody has seen fails one fsync

## Problem

A fence discarded a program's unsynced update. Until that program made another call, an `fsync` through a new writable descriptor succeeded, on any node.
0.5.0 had failed every such `fsync`, after which PostgreSQL could not restart without an accept.

## Control

ext4 on Linux 7.3, on a loop device whose backing tmpfs was full during the writeback. The crash is `EXT4_IOC_SHUTDOWN` without a flush, and a new mount.

| Case | `fsync` through a new descriptor, then through another | leasefs |
|---|---|---|
| The writer has seen nothing | `ENOSPC`, success | `EIO`, success |
| The same, and the new descriptor has written | `ENOSPC`, success | `EIO`, success |
| The writer has closed its descriptor without an `fsync` | `ENOSPC`, success | The same rule; not run |
| The writer's `fsync` has failed | Success | Success |
| After a crash | Success, with the old content | Success |

## Rule

ext4 keeps the unseen error for as long as its kernel runs. Here the mark names the revoked incarnation, and the first writable `fsync` fails if that incarnation's process may
still run, which its retained pins show. A process that rejoins stores that in each of its marks before it releases those pins.

| Option | Result |
|---|---|
| Fail once after every revocation | On paper. It would also fail after a crash, where ext4 and 0.5.0 succeed |
| No exception for lock holders | On paper. SQLite tolerates no error from the sync of a hot journal, so one node's pause would fail a transaction on another |
| Exempt a syncing process that holds a lock | On paper. It says nothing about the writer, which may run and have seen nothing |
| **Exempt the entry of a writer that holds an `fcntl` lock** | Chosen. That process is killed if it loses a write, so for its files it is a crash. A write by any other process first clears the flag |

PostgreSQL 15 holds no such lock, but its recovery syncs every file and only logs the errors. After a pause of 10 s under `pgbench` it logged 4 of them on the same node and 3 on another,
and started without a `PANIC` or an accept, with consistent balances. One run each.

Where the node cannot tell, the `fsync` fails once: for two losses without an `fsync` between them, for a host that has not come back, and for a file that had writable pages, as LMDB's has.
A synchronous write, and the `fsync` of an append to a shared log, promise only their own bytes, so they leave the report to a later `fsync`.

## A log that nodes append to in turn

`echo >> log` on one node after another never had two entries at a time. So each append was an output, and a crash during one failed all readers until an accept.
The inode now has a hash of the last appending node's name, and the second change of that node makes the file a shared log. The first does not, because
`header > out` or a first attempt on one node, and `PROGRAM >> out` on another, are an output. A job that appends its parts from three nodes in turn looks like a log:
its `rename` still fails after a crash, but its readers do not.

A crash during the first or second node's turn still fails the readers (E48): until then the history is that of an output. Lowering the mark once other nodes append
was rejected, because retries of a crashed job on other nodes look the same.
