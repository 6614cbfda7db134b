Status: current.

# Calls that wait for a dead node

The goal is that work which needs none of a dead node's locks never waits for it. Each wait below was found by reading the code, and each
removed one has a test that fails on 19fdb53.

## Removed

| Wait | Cause | Change |
|---|---|---|
| A change of `a` during `mv a b`, where the dead node had locked only `b` | The rename kept its turn on `a` while it queued for `b` | It releases its other turns after 250 ms. The timeout doubles each time, or a rename of two hot files could starve |
| All calls in a directory during `rm f` or `mv f g`, while a local write to `f` waited | The write holds the kernel's lock of `f`. The removal locks the directory and then `f`, before it sends a request that could fail with ESTALE | Its LOOKUP gets the file's second node id, which is another kernel inode with its own lock |
| The same for `ln f g` | The same | The LOOKUP of the source waits, because the kernel holds no lock yet. The second node id would be wrong here: a concurrent unlink can lower its link count to 0, and `link` then fails with ENOENT |
| The retry of a stalled removal of a hard link | It reserved the directory's children lock, which covers no such file | It reads the record first |

Failing the removal's LOOKUP with ESTALE was rejected. The kernel follows a failed revalidation with a second LOOKUP, which the node cannot
tell from the retry's, and one ESTALE too many reaches the program.

## Kept

- **`F_SETLK` behind a delegation.** The holder's locks are only in its memory. EAGAIN would break the checked promise that a request succeeds once all
  holders have unlocked, and a grant could admit two holders. The only cure is to give up delegations (advisory-locks.md).
- **Deletes behind a children lock.** They do conflict with it: a partitioned holder answers `stat` from that lock. Two narrowings were considered, and not built:
  - Cover only versions older than the grant. That frees "write a temporary file, then rename it", but not deletes of older files, which is what
    `bench publish` does. Holders of 0.2.0 cover newer versions too, so their keys would have to be told apart, and a holder that polls a growing
    directory would need its lock granted again.
  - Pass shared locks on when the holder's validity has run out, without the fence. That saves nothing while the fence takes under 2 s, and breaks invariant 5.
- **`fchmod` of a directory.** The kernel holds the directory's lock during SETATTR, and repeats only calls that have a path. Any early reply would be an error or a lie.
- **A dead node's position in a queue.** Until its lease ends, it cannot be told from a slow node that has its turn.
