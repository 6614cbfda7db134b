Status: fixed.

# `mv tmp sample/sample` detached the parent

Model testers found it with a history checker and with random renames. After a rename that waited 50 ms for another node, `getcwd` failed in `sample`, its mounts were detached,
`../../id` read another directory's file, and later renames [hung](0.7-rename-follower-loops.md).

The kernel repeats a stalled rename, and the node gives the victim of that retry a private node id. It recognized the victim by its name alone. So it also took these for it:

- an empty parent with the target's name;
- the source of a later rename by the same thread, if the retry had failed in a lookup.

The target's parent now never gets a private id, nor does a directory that the caller's kernel stack shows inside `link_path_walk`. The pending retry records the registers and paths of its call,
and a lookup by another call ends it. That costs one more read of `/proc` and of the paths for each removal that gets `ESTALE`.
Comparing the parent with that of the first attempt would be simpler, but a retry whose parent has been replaced would then have no private victim.

Tests: `TestRenameIntoAParentWithTheTargetNameKeepsItsDentry` and `TestSourceOfARenameIsNotTheVictimOfAnEarlierCall`. Both fail on 2a018fa4.
