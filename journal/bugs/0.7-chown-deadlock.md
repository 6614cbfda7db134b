Status: fixed.

# Two `chown` calls beside two renames deadlocked two nodes

Model testers found it for directories and for files, without a fault. All four calls were still blocked after 180 s. One `chown` beside a traced rename gave that rename `EIO` after 20 s.

A `chown` waited for its broadcast under the kernel's lock of the inode. The recipient probes its own lock of that inode before a refresh, unless a request of the holder has shown that no reply is outstanding.
A rename holds one lock while it waits for a second one, and sends no request. So each `chown` waited for a rename that waited for the other `chown`.

Every change of attributes or xattrs now follows the rule of a directory's rename, in one function, `waitAfterCommit`: after 50 ms the node replies, and stops the caller until the acknowledgements have arrived.
`stall_rule.go` lists the locks of each request. A caller that cannot be stopped gets `EIO` after 20 s on a healthy node, although its change has taken effect.
Skipping the probe for directories was not enough: files deadlocked in the same way, and a local `chmod` reply can overwrite the refreshed owner.

It costs a goroutine for each change that has a notification due, and a `ptrace` stop for each that waits over 50 ms. A `chown` beside a paused node no longer delays creates in that directory.

Tests: `TestOwnerChangesBesideRenamesReturn` and `TestOwnerChangeWaitsForOtherKernelsWithoutItsLock`. Both fail on 2a018fa4.

## The same cycle with changes of the size

A search for siblings replaced `chown` in the tester's script with a truncation and with a synchronous write, beside a reader on the other node. Each deadlocked within 20 rounds. `fsync` holds the same lock.
After 1 s these now continue their wait with the caller stopped. Test: `TestChangesOfTheSizeBesideRenamesReturn`.

A model tester found four regressions in the first version of that:

| Regression | Fix |
|---|---|
| An `fsync` was restarted, so that a signal could give `EINTR`. Beside appends and a slow reader, each restart stalled again | It returns after the wait |
| That restart resolved the descriptor again, which another thread had closed | The same |
| A handled signal gave a saved synchronous write `EIO` | Only a fatal signal ends the stop of a write or an `fsync` |
| The pending stop ended the loop of `sendfile` with a short count | Only the write calls, `fsync` and `fdatasync` are stopped |

Tests: `TestFsyncReturnsBesideAppendsAndASlowReader` and `TestStalledSyncKeepsItsResult`.

By reading, the cycle remains if neither caller is stopped, as with a tracer, io_uring, `sendfile`, `msync` or a synchronous write of several pieces (E120). An `EIO` after 20 s would end it, but would also fail an `fsync` that waits for a slow fence.
The complete fix is at the recipient, which probes the lock because it does not know whether a reply from before the inode's eviction or a reload is outstanding.
It would have to resolve each reply before both, and inspect the callers of writes and of changes to directories too. That was not built.
