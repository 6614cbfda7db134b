# Concurrent `recover`s of two copies of the store both take the disk

- **Found by** an independent test of recovery beside a second store.
- **Symptom.** Two restores of one backup were recovered at once. Both passed the stamp check in 8 of 145 runs. With slow disk requests, both mounted in about 15 of 70, and damaged each other's closed files.
- **Cause.** Both read the same stamp and added 2^32. A random step would not do: a late write of the lower stamp makes both stores pass.
- **Fix.** `recover` first writes its recovery ID to block 3, which no node writes, and `readGeneration` requires the store's ID there. One block has one last writer, so at most one store passes.
  That writer reads the member slots afterwards, and so fences the nodes of the other store. A recovery that finds another ID after its stamps fails.
- **Cost.** One more block is read in each stamp check. Both commands can still exit with 0, if one ends before the other writes. Both stores can also be refused, until `recover` is repeated on one.
- **Related leads, from reading the code.** `snapshot create` does not open the disk, so it succeeds on a superseded store, and changes only that store. `Join` fences its predecessors and attaches before it checks the
  stamp, because an agent may deny reads until then. It writes no block before the check, but that fence can switch off a node of the recovered store that has the same name. The second [was fixed later](join-fences-in-outdated-store.md).
- **Test.** `TestOnlyOneOfTwoConcurrentlyRecoveredStoresWritesData`.
