# A short pause overloads a node with many open files

- **Found by:** a model tester's stress tests of 0.6.0.
- **How it showed:** after a store pause of 5 s, a node with 1,200 idle open files started over 2,500 threads, blocked its mount and missed its heartbeats. The next `chown` fenced it, and the rejoin started that again. A reload beside 3,000 open files could hang, and one beside 114,000 ended the mount.
- **Cause:** the watchdog's raise of the sizes, a fence and a reload make a refresh due for every open file. Each started at once, with a thread and a child process. The search for a file's descriptor remembered only 32,768 results. Beyond 100,000 files the live heap exceeded the collector's limit.
- **Fix:** pins, subscriptions, refreshes and notifications run in queues that start nothing while the validity has lapsed; see [the decision](../decisions/bounded-background-work.md). The writeback probes share one limiter, which also fixes [their accumulation](writeback-probes-accumulate-threads.md). The descriptor hints and the collector's limit grow with the open files.
- **Tests:** `TestPauseBesideManyOpenFilesStartsFewThreads` (1,935 threads for 600 files on 0.6.0), `TestRefreshesOfManyOpenFilesAreBounded`, `TestBlockedWritebackProbesStayBelowTheThreadLimit`, `TestHeapLimitStaysAboveTheLiveHeap`.
- **Cost:** the kernel's raised size of an idle file lasts until its turn. A read or a page fault lowers it at once, as before.
- **Wrong guess:** the first version of the mount test waited for the sizes to fall without a request. The node learns of a raise only at its next request.
