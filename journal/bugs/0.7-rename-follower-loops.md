Status: fixed (E63).

# A node never finishes following a rename

## First report

The outside checker ran on 2741d63e with `-seed 84101 -duration 120s -max-fault 12s -nodes 3 -overlap`, beside ten other checks. After the last fault, a client of the tree workloads had not ended within 40 s, so the final audit did not run.
No recorded call had a wrong result.

Node 0 had one rename that waited for its broadcast. Node 2 had no running request, one stopped caller, and five goroutines in `drainCalls` below `moveAllDentries`, both 15 s and 40 s after the end.
So their lookups kept failing with `ESTALE` or `EINTR`, which that loop repeats without a limit. The node was idle, so this is not the queueing of E33.
A run on etcd in the same check had renames of 50 s, which a later kill ended. An earlier check had shown the same function under renames of 170 s, so the defect is probably not new.

Six runs of 90 s with only the tree workloads and pauses did not reproduce it. No move there took over 16 attempts. Log the error, the kernel's path and the stored path in that loop to find the state.
A limit on the attempts is no fix: the rename would return while a kernel still has the old name.

## Cause

Model testers and a model's design review then reproduced it without a fault. A kernel had two node ids for one directory: one under the stored name, and one under an old parent.
The move of the stale one looks the stored name up, and needs `EEXIST` to select the substitute name. But `checkLookupBesideMoves` answered `EINTR` because of that same stale id, so the move and every lookup of the name repeated forever.
The tests of second ids missed it, because their hook disabled that check.

A second id had three sources:

- [The private id of a removal's retry](0.7-private-node-id.md).
- After a fence, a move opened a parent by its old names, although a lookup had replaced one of those dentries. After 8 failures the node gave up, and let lookups create a second id.
- Overlapping renames used up those 8 attempts within milliseconds.

## Fix

A lookup passes if a node id of its directory already has that name. A dentry whose old names lead elsewhere is opened by its handle; a node without that privilege uses the substitute name.
Only failures with an unchanged stored path count as attempts, with a backoff from 2 to 256 ms. So a rename waits 0.5 s for a node whose mount point is covered.

Tests: `TestRenameOfADirectoryWithTwoKernelInodesReturns` and `TestPathsFollowRenamesOutOfAReplacedParentDuringAFence`. Both fail on 2a018fa4.
