# E324: one unreadable stamp failed mounts and repairs

- **Found by** a model tester, with a medium error in QEMU.
- **Cause.** All 32 stamps were read in one request.
- **Fix.** After a failure they are read one by one. Up to four that fail again count as damaged, like those with a wrong checksum, and the rotation rewrites them. More mean a failing disk.
- **Cost.** Like a torn stamp, each can hide one second of a store's rollback, if it is the newest.
- **Tests.** `TestOneUnreadableStampDoesNotFailTheOthers`, `TestFailingDiskDoesNotPassForOneWithOlderStamps`.
