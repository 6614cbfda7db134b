# A flock unlock succeeded after a lost write to a file that another thread had opened

- **Found by:** an independent test of unlocks.
- **How it showed:** on a full volume, a thread took a `flock`, wrote 4 MiB to a file that a worker thread had opened, and unlocked. The unlock returned 0, and the file was empty.
- **Cause:** the node compared the ids of the threads that had opened the two files.
- **Fix:** it compares the writer's thread group id with that of the process that requested the lock, and with the lock file's opener. For the id 0, see [the later fix](hidden-flock-unlock-hides-loss.md).
- **Cost:** one read of `/proc/TID/status` at a process's first write through a descriptor. It was not measured.
- **Open:** no request names the other processes that share a description. Their writes are published,
  and a loss marks the file and fails their `close`, but not the unlock.
- **Test:** `TestFlockUnlockReportsOnlyTheLossOfItsProcess`. `TestFlockUnlockReportsTheLossOfAnInheritingProcess` is an expected failure.
