# A short pause overloads a node with many open files

- **Found by:** a model tester's stress tests of 0.6.0.
- **How it showed:** after a store pause of 5 s, a node with 1,200 idle open files started over 2,500 threads, blocked its mount and missed its heartbeats. The next `chown` fenced it, and the rejoin started that again. A reload beside 3,000 open files could hang, and one beside 114,000 ended the mount.
- **Cause:** the watchdog's raise of the sizes, a fence and a reload make a refresh due for every open file. Each started at once, with a thread and a child process. The search for a file's descriptor remembered only 32,768 results. Beyond 100,000 files the live heap exceeded the collector's limit.
- **Fix:** pins, subscriptions, refreshes and notifications run in queues that start nothing while the validity has lapsed; see [the decision](../decisions/bounded-background-work.md). The writeback probes share one limiter, which also fixes [their accumulation](writeback-probes-accumulate-threads.md). The descriptor hints and the collector's limit grow with the open files.
- **Sibling:** a lapse also blocked one thread for each mapped file with a dirty page: 312 threads for 300 files, and under 100 with a queue. The watchdog drops the same pages meanwhile. At first the whole drop held the slot, but that waits for the validity, so clean files kept each other waiting.
- **Tests:** `TestDropsOfDirtyPagesDuringAnOutageAreBounded`, `TestPauseBesideManyOpenFilesStartsFewThreads` (1,935 threads for 600 files on 0.6.0), `TestRefreshesOfManyOpenFilesAreBounded`, `TestBlockedWritebackProbesStayBelowTheThreadLimit`, `TestHeapLimitStaysAboveTheLiveHeap`.
- **Cost:** the kernel's raised size of an idle file lasts until its turn. A read or a page fault lowers it at once, as before.
- **Wrong guess:** the first version of the mount test waited for the sizes to fall without a request. The node learns of a raise only at its next request.

## Results with 100,000 open files

Two nodes and three replicas on four cores of a busy machine, one run each unless a range is given. No node was fenced after the trigger.

| Trigger | Slowest small write | Another node's `chown` | Threads | Peak memory |
|---|---|---|---|---|
| The store pauses for 15 s | 0.6 s | 0.0 s | 31 | 468 MiB |
| A fence | 1.0 s | 0.1 s | 192 | 504 MiB |
| A reload (3 runs) | 10.5 to 12.9 s | 9.0 to 10.4 s | 19 | 539 to 575 MiB |

The first two rows precede the change of the collector's limit, which lets garbage take a quarter of the live 340 MiB.

**The reload misses the aim of 2 s and of 512 MiB (E161).** One run spent 1.2 s in the export, 1.6 s in the transfer, 3.3 s in the import, 4.5 s in the pins and 2.2 s in entries and subscriptions.
[A later change](0.7-reload-beside-open-files.md) has shortened it.
