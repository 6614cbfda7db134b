# A rename beside a local fallocate and remote appends stalled for 5 to 7 s

- **Found by:** independent test of mixed calls on one file. It was a regression: the rename took 1 s in 0.4.0.
- **How it showed:** one node renamed a file and called `fallocate` on it, while another appended. The file's users stalled for 5 to 7 s, and the rename for up to 16 s beside mapped stores. No data was lost.
- **Cause:** before it releases the file's lock, `lockInodeAfterAllocation` confirms that the kernel has applied the reply to the `fallocate`. That needs the kernel's lock of the file,
  which the rename holds while it waits for the appending node. Only `allocationReplyTimeout` ended the deadlock.
- **Fix** (`fusefs/locked_files.go`): a RENAME or UNLINK is itself that proof for the node ids of its thread's last lookups. The kernel caches no name of a file, so it has locked exactly those.
- **Hidden callers** have no thread id, and so no proof. Once their rename has resolved the file, the release waits for 250 ms instead of 5 s. That timeout is no success:
  [fills of the zeroed range wait](new-release-overtakes-hole-punch.md) for the proof.
- **Rejected:** taking the resolved file as the locked one. Another node can rebind the name after the lookup, and a second node id has a lock of its own.
- **Tests:** `TestRenameDoesNotStallBesideFallocateAndRemoteAppends` failed for both kinds of caller before, and only for hidden ones with the proof alone.
  `TestOnlyTheLookupOfTheSameCallProvesALockedFile`, `TestFillWaitsForAHolePunchAfterAnyEndOfItsLock`.
- **What remains:** the rename takes 2 s, with or without the `fallocate`, because its retry waits for the appenders a second time.
