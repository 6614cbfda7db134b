Status: current. It closes E52.

# Calls on the node's own mount in a child process

## Problem

In three runs of `TestExtendedCallsUnderRandomFaults`, a node that was killed with all replicas did not exit for 90 s. The logs had no kernel stack.
The watchdog holds a program's write until the file is marked, which needs the store and a live node. That write keeps the kernel's lock of the file.
An `unlink` or `rename` that waits for that lock keeps the lock of a directory. A thread of the node that waits for either cannot be killed, so the process
stays, and no supervisor restarts it. If all nodes are in that state, none is left to apply the mark.

The directed tests reproduce it with a thread in `vfs_setxattr`, and with one in `lookup_slow`. Which call blocked in the random runs is not known.

## Options

| Option | Result |
|---|---|
| An expected failure in the random tests (f2ba4233, d3263805, 244d06a6) | Wrong: it relaxed a fault test. Reverted |
| The watchdog fails the write before the mark | Not built. A program could publish a partial file |
| The watchdog stops the writer with ptrace, and replies | Not built. Other threads see the result of `io_submit`, and an io_uring worker or a traced program cannot be stopped |
| A permanent helper process | Not built. It adds a process for each node, and a protocol for descriptors and caller identity |
| A child for the lock probe only | The first attempt. It left the lookups, and `IsOwnThread` alone does not cover the tables that are keyed by thread |
| A `vfork` child for each call that takes such a lock | Chosen |

The child shares the memory and the isolated thread's descriptors, makes one call and exits. The thread's wait for it is killable. The transport replaces the
child's id in each request with that of the thread, and `procinfo` reports the child's call for the thread, so no handler knows about children. Without the second part,
`mayResolveParent` saw `clone`, and an exchange between two parents got `ESTALE` forever. An empty call took 43 to 55 µs on a loaded machine with 4 cores.
The effect on whole workloads was not measured.

## The calls

| Call | Kernel lock | In a child |
|---|---|---|
| `setxattr` of the lock probe, `pread` of the writeback probe, `close` of a lock holder's duplicate | File | Yes |
| The lookups of the walker, of moved and removed directories, of the inode directory and of the ring probe | Directory | Yes |
| The `renameat2` that follows a remote exchange | Directory | Yes |
| The unmounts of `hideMounts` | Directory, only for a mount point inside the volume whose mount is of the same volume | No |
| The expiry of a name | Directory | Yes. The child first closes all descriptors but `/dev/fuse` |
| `stat`, `open` of a descriptor's path or of a handle, invalidation of attributes | None. The watchdog refuses their requests at once | No |
| Invalidation of pages, increase of the size, `sync_file_range`, accesses to a caller's memory | Pages. Writes are direct, so a held one locks no page. A held truncation suspends writeback, but `GetSufficientMark` releases it if the file can have dirty pages | No |

That classification is by reading, except for the two calls that `test/faults/held_write_test.go` blocks: `setxattr`, behind `write` and `io_submit`, and the lookup
of a moved directory. All three cases fail with the child disabled. A case for the expiry of a name was dropped. SIGKILL ended that wait on the Linux 7.3 build
that was used, so it passed without the child, and under load it once missed its scenario.

If `clone` fails, as at a limit of processes, or only the child is killed, the thread makes the call itself. Callers take a failed probe for an unreachable
file and stop waiting, so an error there could give a wrong result, whereas the direct call can only delay an exit.
