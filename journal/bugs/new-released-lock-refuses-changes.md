# After a restart, a process that had released its lock got `EIO` from every change

- **Found by:** the independent check of recorded calls. It came from the [fix of lost locks after a restart](new-lost-lock-after-restart.md); 0.4.0 does not have it.
- **How it showed:** after `flock`, an unlock and a restart of the node, `mkdir` by path failed until the process had closed the file.
- **Cause:** the record in `/dev/shm` lasted from the first lock request, even a refused one, until the file's `RELEASE`.
- **Fix:** the record exists exactly while the open file has a lock or a running request. `vfs.LockObserver` reports each change of a handle's ranges, also one through
  another descriptor or by a `close`. A fence reports none, so the record of a lost lock stays.
- **Tests:** `TestRestartRefusesOnlyProcessesThatHeldALock`, and `TestRestartRefusesTheHolderOfALockThatWasLostInAFence` for the record that must stay.
- **Cost:** one create and one unlink on tmpfs for each critical section and each refused request. A delayed removal would have left the error after a crash.
