# A rename that overtakes a first lookup leaves the old path

**Found by** a model, in a check of [targeted broadcasts](../decisions/broadcasts.md#fewer-recipients): one node opened a new directory with `O_PATH` while another renamed it.
After both calls had returned, the descriptor still had the old path 15 times in 25 s on two busy cores, also before that change.

**Cause.** The lookup had read the old name, and the broadcast arrived before its reply. The node then had no dentry to move, and acknowledged. Or it had counted the lookup and moved the dentry,
and the kernel applied the reply afterwards, which moved it back. Owners already had a rule for this overlap; names had none.

**Fix.** The same rule (`fusefs/overlapped_lookup.go`). A lookup that has added a directory's node id checks the name again if a broadcast has arrived meanwhile, and starts over if it has changed.
A broadcast first waits for the threads whose last request has found that directory. The same load then had no old path in 14,500 opens.

The first version of that wait watched only the thread. A tester showed that one which stays runnable without user time, as in a long read of `/dev/urandom`, blocked the rename for over 6 s.
The wait now also ends once a notification has got the parent's lock, which the lookup holds until it has its dentry (`TestRenameDoesNotWaitForABusyHolder`).
On a kernel that takes the lock only for an existing name, the few instructions between the inode's creation and the dentry's remain uncovered.

A lookup of a node id whose FORGET is still queued does not count as a first one, and a MKDIR has no such check. Neither overlap was reproduced.

**Test.** `TestRenameThatOvertakesALookupLeavesNoOldPath`, whose two cases fail without the fix.
