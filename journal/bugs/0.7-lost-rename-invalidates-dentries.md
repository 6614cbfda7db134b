Status: fixed.

# A rename that lost a race broke `getcwd`

A model tester found that `getcwd` failed in the source and target of a rename that got `ENOENT` because of another node. `fuse_rename_common` invalidates both dentries after that error, and after `EINTR`.

If either name is a directory, the RENAME now gets `ESTALE`, so that a lookup of the retry reports `ENOENT`. A retry is restarted through its caller instead.
That would never end if a descriptor leads to a removed parent, where no lookup fails the call. There, after `EINTR`, and for a retry that cannot be restarted, the error stays and the node hashes the dentries again.
A caller that can be stopped waits for that, but other processes can see the gap (W12).

The first version failed its test in emulated guests, where the first attempt stalls. The retry's lookup had then given the target a private node id, which unhashes it. That dentry is now hashed again too.

Tests: `TestRenameThatLosesARaceKeepsItsDentries` and `TestFailedRetryOfARenameKeepsThePathOfItsTarget`.
