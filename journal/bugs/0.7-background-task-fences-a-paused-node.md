# A read of an old file fences a paused node

- **Found by:** a model tester's tests of the data path of 0.6.0.
- **How it showed:** node 1 listed a directory and paused for 10 s. Node 0 read a file there whose access time was over a day old. Node 1 was fenced, its job was killed, and that job's output gave `EIO`.
- **Cause:** the background update of the access time queued for the lock as a call does, and each such wait ends the lease of a silent holder. The notification after a background publication did the same to a paused reader.
- **Fix:** both run under `membership.WithoutExpiry`. Such a wait ends once a blocker is silent, evicts nobody, and is repeated later. It also leaves the lock's queue: a call behind it checks only its predecessor, and would never see the silent holder.
- **Not changed:** the background tasks that save data, store marks, free space or finish a broadcast still end a lease, because confirmed data or other calls depend on them.
- **Rejected:** removing `MayRecall`. A file that is always locked would then look unused.
- **Test:** `TestBackgroundTasksLeaveAPausedMemberItsLease`.
- **Cost:** an access time can be 30 s later than the end of the pause.
