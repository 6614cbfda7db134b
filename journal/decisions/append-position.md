Status: accepted.

# The position after an append

## Problem

Two nodes kept a file open with `O_WRONLY|O_APPEND`, and appended in turn under `flock`. The data was right, but the position after the write was wrong 99 times in 100.
Programs store that position in an index.

`fuse_direct_write_iter` calls `generic_write_checks`, which takes the position from the kernel's own size, and sends no request before that. The reply has only a count, which the kernel adds.
So no FUSE server can correct the position of a running append. It can only give the kernel the size earlier.

## Options

| Option | Verdict |
|---|---|
| Subscribe write-only appenders, as readers are | Each `close` and `fsync` of a log on 48 nodes would wait for 47 kernels. Appends at the same time would still be wrong. `O_RDWR` has this behavior |
| Fail or restart the append after a refresh | A failure breaks ordinary programs. A restart needs ptrace and the exclusive lock for each append, which ends shared append mode |
| Refresh the locked file at the grant | Misses a separate lock file |
| Refresh every appended file of the node | One store read for each job's log at each lock of SQLite |
| **At an exclusive grant, refresh the locked file and those that the holder or an ancestor has opened** | Chosen. It covers `flock FILE COMMAND` and an inherited `>> log` |

Without a lock, the position through `O_WRONLY` still omits other nodes' appends, also ones that were synced. That is listed as W16. Its synced case is closable by the first option; appends at the same time are not.

For appends at the same time no server can be right: the kernel fixes the position before its request, and in shared append mode the record has no offset until a later commit.
For the synced case, a subscription would make each `fsync` of a log on 48 nodes cost 47 acknowledgement commits, so the store's 20,000 transactions a second would allow about 400 of them, by calculation.
`lseek` with `SEEK_CUR` sends no request, so the node cannot limit that to the programs that read the position.
