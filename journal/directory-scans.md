# Locking ahead of a directory scan

## Problem

A cold `ls -l` of 130,000 files must take seconds. The test for it was killed after five minutes, creation
included, with 73,570 files listed. The node's metrics for 5,000 files showed why: `ls` makes three path-based
calls per file (statx and two getxattr), which are six FUSE requests and six store reads, one after another.
That stays below the eight reads after which a node locks a file. Those reads were 7.2 s of the 10.1 s.

## Options

| Option | Result |
|---|---|
| READDIRPLUS | Not built. Files have zero timeouts, so the kernel asks again anyway |
| Lock at the first lookup | Not built. Each file would still wait for one commit, and every published file would pay two key writes |
| Lock in batches ahead of lookups that follow a listing in name order | Chosen |

The batch grows with the run, up to 512 names. Only a directory that was just listed qualifies, so a reader of
single files pays nothing but one table lookup. A change to the directory by the same node ends the run, so
`rm -r` takes no locks.

Three alternating runs, after a restart each, with one replica and a load average of 23 to 37 on 32 cores. Another
process was dropping the machine's page cache meanwhile, so only the ratio is meaningful:

| Seconds | Before | After |
|---|---|---|
| `ls -l` of 5,000 files | 13.2, 9.7, 10.4 | 3.5, 2.9, 2.7 |
| `tar -c` of Go's `src/net` | 1.46, 1.36, 1.67 | 1.14, 1.10, 0.91 |

What remains is the six FUSE requests per file. Removing them needs kernel timeouts on files, which would make
each recall wait for a timeout. The cost of the change is that another node which changes a file within 2 s of
a scan waits for a recall.
