Status: built. Closes L13, L25, L28, L29 and L30.

# What a revoked incarnation keeps

## Problem

One deletion revoked an incarnation's locks, areas and pins. Two families of bugs followed.

- A fence device can report success and miss: a target loses its reservations, a clone or a second path restores the victim's access, plugs are swapped, an option
  selects another device, or a preemption is still draining. The victim's late write then hit blocks that another node had reused. No fence method can close these, because the
  device's answers are the same as after a correct fence. Without the rule, each of the six tests in `internal/fence/missed_fence_test.go` ends with a checksum mismatch in a saved file.
- An open file without a name was reclaimed during a pause of 10 s, although it was synced.

## Rule

The tombstone's transaction writes up to three `d` keys, and each release deletes one.

| Kept | Released by |
|---|---|
| Areas and member slot | The process closing its writer. A successor that holds the host's claim in the same boot. `fence release` or `fence --force`. With the file fence also its exit, or a write that needs the space |
| Pins | The process, once its next incarnation has pinned every open file. Its exit, which the file fence sees. A successor on its host, in any boot. `recover`. The two commands |
| Last read horizon, for orphans only | The same. Until then the reclaimer pins, for that incarnation, each orphan that existed at the fence and had a name at that horizon |

## Why a missed fence damages no file

Every commit needs the alive key, so the victim changes no metadata. These are all of its writes:

| Write | Why it is harmless |
|---|---|
| Data, or zeros ahead of it | They go to blocks that were unreferenced when it claimed the area, and each block is handed out once. A block is published only after its write has returned, so no published block has a write outstanding. The owner key stays, so nobody else allocates in the area |
| The same area, after its published blocks are freed | The merge clears their bits, but a claim needs the absence of the owner key. They count as retained, and become usable with the release |
| An area that it had released itself | That release waits for all of its writes there |
| Generation stamp | It writes one only after that generation's commit, so at most one is outstanding. It replaces one of 32 blocks, and the highest counts. At worst it hides the newest stamp until the next, a second later. After a `recover` all 32 are new, and the recovery block still differs |
| Member slot | A join skips the slots of retained incarnations, unless members and those use all 192. So the key is written even for a victim without areas |
| Write probe | Nobody reads that block |
| Stripe labels | Every member writes the same bytes |

Snapshots hold only published blocks. `fsck --repair` and `snapshot restore` keep the owner keys and relocate nothing into a retained area. A repair that is itself the victim has marked
its destinations as used before it writes them.

**Not covered:** a missed fence together with a store that has lost commits. The backup does not name the areas that were claimed after it, so `recover` relies on the fence alone.
Two running copies of one process, from a memory image, share a boot ID and an incarnation. The late write also still reaches the disk, so the fences stay.

## Options

| Option | Result |
|---|---|
| A reboot proves the end of the writes | Rejected: a clone looks like one. With that change `TestIndistinguishableCloneUndoesFence` reads a damaged file, and the other five pass |
| A reboot ends the pins | Chosen. Otherwise every power fence would keep deleted files until an operator acts. The original of a clone cannot rejoin beside it, and a wrong guess gives `ESTALE` |
| The exit of the victim's PID proves the end of its writes | Rejected: a write can wait in an NBD server's socket. The successor's connection ends that one |
| Exempt `fence_leasefs_nbd`, as the file fence is | Rejected: the node cannot tell it from another program of that name |
| The writer's lock on the disk file proves the exit | Wrong for pins: a node closes its writer before it rejoins. A lock for the life of the process would confuse the search for unknown writers. A memfd with a random name stands for the process |
| Pins end after an hour or on a full volume, as first planned | Not needed. They protect exactly the files that were open, so they have no limit |
| Pins alone | Missed in the plan: a file gets its pin after 0.5 to 1 s, so a job that keeps opening files always has some without one |
| A pin with each open | One more commit for each file that is read, on the main job. Not built |
| Keep the horizon without a limit | It delays every deletion on the volume. At 15,000 unlinks a second, an hour is 54 million orphans |
| Release the horizon after an hour, for space or quota, or at 262,144 waiting orphans | Built first. A file that was opened in the last second before the pause then gave `ESTALE`, even if it was synced |
| Ask the store for the victim's read leases | On paper. They are in the leader's memory, so a change of leader needs the superset anyway |
| Pin ranges of inode numbers ahead of the opens | On paper. A commit for each open in a cold range, and the ranges are still a superset |
| **Pin every orphan that existed at the fence** | Chosen. The create revision of the inode's key decides, so the files of later jobs are reclaimed as usual, and at most what one snapshot holds is kept |

An open that commits nothing leaves no trace in a replicated log. So for a file that is deleted after the fence, the run in which the victim has it open equals the
run in which it has not. When space is short, one of the two must get an error. It is now the write, with `ENOSPC` or `EDQUOT` before any effect (E47), because `fence release` undoes
that, and nothing undoes a reclamation. `TestUnpinnedOrphanOfAFencedNodeSurvivesTimeAndAFullVolume` fails with `ESTALE` if `findRetainer` finds nothing.

## Cost

No request of a file operation changes. A join and a leave each read the `d` keys once, and the merge, the sweep and the reclaimer each add one range to a read. An area is at most 1/1,024 of a volume above 256 MiB, and 128 MiB at most;
a node that has not written for 2 s has none. The free blocks of retained areas count as used in `statfs`, and against preallocations.
While a host is neither back nor released, each deleted file that is older than its fence keeps its space, and costs three more commits and 8 bytes of memory.
