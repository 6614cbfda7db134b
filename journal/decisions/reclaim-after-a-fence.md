Status: built in a5d2518d, with 59524188 and bca7d039, and removed again. It is not yet safe; see the last section.

# The next incarnation takes back what nobody needed

## Problem

A [silent node](silent-members.md) is fenced as soon as one call needs one of its files. That failed every unfinished output of the node, and killed every lock holder.

## Proofs

| Taken back | Proof |
|---|---|
| Unfinished handles | The inode still has the old incarnation's entry. Each edit that knows of the revocation turns it into a mark |
| A buffer | The inode has the same revision. One commit moves the entry and takes the exclusive lock, and the buffer is published before the mount serves |
| Its chunks on the disk | They are copied from the old areas, whose retention still exists afterwards. A checksum alone would accept a reused block once in 2^32 |
| Writable pages | The inode still names the old incarnation as its mapped writer. Their writeback waits for the verdict |
| Advisory locks | Their key still exists. It now stays with the pins, and each conflicting grant deletes it |

Package `resume` connects the last to the others. A lost lock's holder is killed and none of its writes continues, and a holder that loses a write is killed.

## Options

| Option | Result |
|---|---|
| Keep the incarnation, and revoke single locks | On paper. Nothing would have to be taken back, but each kind of wait would need its own revocation, and a revoked id would no longer stay revoked |
| A reader that gets `EIO` stores the mark | Rejected. A `tail` of a paused job's log would fail that job. So a file can give `EIO` during the pause, and be complete later |
| Forget a lock whose unlock has failed at the fence | Rejected on paper. The holder's buffers would be published after the next holder has run. The unlock waits, is repeated, and then returns its error |
| Take a file back after a failed `close` or `fsync` | Built first, and wrong: `PROGRAM > out; touch done` ignores that error and relies on the mark |

The simulation found that the list of a process's written handles, which now outlasts a session, failed the release of a later lock for an earlier loss.
It also checks that no lock is taken back after a conflicting grant, and that no validity outlasts a confirmed silence or a fence.

## Results

`fault_matrix.py`, 4 nodes on 4 shared cores, one run each. No history had a violation, and no consumer accepted a partial file.

| Fault | Fences | Running jobs that failed |
|---|---|---|
| All nodes cut off for 60 s | 0 | 0 of 22 |
| One node and its jobs frozen for 30 s, while its peers need its log and lock | 1 | 14 of 21 |
| One node cut off for 12 s, twice, with the same need | 2 | 44 of 44 |

Those jobs all made a call during the cut or right after the thaw. So the reclaim saves only a job that computes meanwhile, as `samtools sort` did in a run on each store.
Letting a call that has had no effect wait for the next incarnation would save the others, but the promise says that pending calls return errors.

## What still fails

- Each pending call, as the promise says, and each call in the first 250 ms after the node learns of its fence, because the kernel may have queued it earlier. A failed `write` marks its output.
- Buffered appends to a shared log, whose key becomes a mark at the fence.
- A buffer whose publication has committed while its reply was lost.
- All writable pages of a node that loses any advisory lock, because no request shows who has stored to them. That kills the users of a SQLite database in WAL mode.
- All buffers of a node that loses a `flock` whose description is already closed, because nothing shows who has shared it.
- With the file fence, a buffer whose blocks another node's write has needed.

## Removal

At d9044f4d, seed 878 of the simulation took an exclusive `flock` back after a conflicting grant. At bca7d039, two of 12,000 seeds gave a history that is not linearizable (9701 and 11045).
`TestFormerHoldersWriteBeforeTheRejoinMarksNoRewrittenFile` also still expected the old kill. The causes were not known when the feature was removed, so a fence again fails every unfinished descriptor of its node.
Restore it by reverting the removal, with those seeds explained and at least 20,000 others passing.

Both histories were traced afterwards, and need the reclaim. A store dirties a mapped page, the lease is revoked, and another node reads the old page after the fence. The new incarnation then takes
the page back, and `msync` succeeds. Seed 1671 of that commit also needs it: a buffer is taken back on a full volume, and its flush waits for blocks without end.

Three other seeds do not need it, and show faults of the simulation's checks. In 899, a node that cannot save a mapped page on a full volume is evicted by a recall, as documented. In 7816, the verifier takes the `ENOSPC` of
such a node for a mark. In 6546, a truncation times out behind a hung disk, and its error is taken for a skipped notification. Those checks are unchanged, so about one seed in 5,000 can fail after a change of the source.
