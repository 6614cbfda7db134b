Status: fixed. The test was wrong.

# A test used one cache from eight descriptor tables

`TestSharedScanIsNotUsedForAnotherDescriptorTable` once found no descriptor where one was open. In a node that would be a false last close.
The test ran the scans on its own threads, each with a private descriptor table. A `Reader` keeps descriptors open between scans, so one thread read, and closed, a number that another had opened.
Built alone with `-race`, it failed 240 of 240 runs; the one that was read had closed the runtime's poller.

The scans now run on ordinary threads, as in a node, and inspect the eight private tables. It passed 240 of 240, and still fails without the `kcmp` check.
A reading of the node's isolated tasks found none that uses a cache of the `Reader`.
