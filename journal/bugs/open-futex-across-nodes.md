# A process-shared mutex hangs across nodes (open)

- **Found by:** independent test of applications.
- **How it showed:** two nodes wrote to one LMDB database, and one writer stayed in `futex_wait`. 0.4.0 does the same. With a `flock` around each transaction, the count was right.
- **Cause:** LMDB's writer lock is a process-shared mutex in a mapped file. The kernel queues a waiter under the inode of its own mount, which another node's `FUTEX_WAKE` does not reach.
- **Fix:** none was found. The wait and the wake send no FUSE request, and the end of a cached page wakes no waiter.
  The node could only wake every word of each page that it gives up, through a mapping of its own mount, which can deadlock with the recall of that page. That was not tried.
- **Test:** `TestFutexWakesAWaiterOnAnotherNode` is expected to fail.
