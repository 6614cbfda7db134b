Status: fixed, except for a rare substitute name (W12).

# Overlapping renames gave substitute names, and unhashed dentries

A model tester saw `.leasefs-moved-ID` in 21 of 1,323 rounds without a fault. `TestRandomRenamesNeverStall` was written for that, and also found paths that ended in "(deleted)". A log of every request showed three causes.

| Cause | Fix |
|---|---|
| To vacate a name, the node first moved the ancestors of the occupant's new parent. One of those moves could put a dentry below itself, and the kernel's `ELOOP` or `EINVAL` counted as a refusal | That ancestor keeps its old name for now, as in any other cycle |
| The lookup of a move was the revalidation of a dentry that an exchange had just moved away. The offered node id invalidated that dentry | The offer checks the log of moves and the local renames, as other lookups do |
| For 5 s after a local rename, a revalidation of its old name got the renamed node id. But another node had given that name to a further directory, whose dentry was invalidated | That reply requires that no other dentry has had the name |

The tester's guess was that the names had changed during the attempt. Reading them again was not enough: 5 of 204 rounds still had a substitute, because the states were stable.

Before the last two fixes, 5 of 12 runs of up to 150 s failed. After them, three runs of 200 s passed, with 1,425 rounds and a longest call of 3.9 s on four shared cores.
One of those rounds still had a substitute name: the kernel had a directory far below another that was now its child, and each needed the other's move first.
The history was probably that a directory between the two had left and returned.

The tester's script, with renames only, still shows one in about 1 of 200 rounds. Such a cycle also stalled for 5 s if the occupant's name had been in a local rename during that time.
Only a running one now counts, and a cycle must last for four attempts.
