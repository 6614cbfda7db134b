Status: L32 is refused wherever the replicas can see the rollback. The rest of it, and L31, are assumptions.

# Replicas that return to an earlier state

The fault model has kills, pauses, partitions, restarts, and the loss of a minority of the replicas. A replica that comes back with an old or empty *disk* must catch up before it votes, and
[does](../store-recovery.md). Both rows undo more than that: L31 a replica's memory, and L32 the disks of a majority.

## L31: a replica resumes from an image of its memory

**Proof that no protocol closes it.** At time t, C is cut off and B is imaged. Compare two runs:

1. A and B commit a write. A dies, B is reverted to the image, and C returns.
2. B is paused at t, and A dies at t. B resumes, and C returns.

B and C have the same disks, memory and messages in both. Run 2 has only faults of the model and a live majority, so they must serve. In run 1 they then serve without the write.
A rule that waits for A after each pause or each lag would stop the store when a minority is lost, which the first promise excludes.

| Evidence outside B and C | Use |
|---|---|
| A is reachable when B resumes | Closed. B sees that it lacks what it acknowledged, and waits for all voters. `TestWriteSurvivesTheResumeOfAMachineImage` |
| A node has seen the write's revision | Closed while the store's revision is lower: the node fails its calls and stops. `TestClientDetectsAMachineImageThatNoLiveVoterCan` |
| The lost commits include a generation, which follows within a second | Closed. The disk's stamp is ahead, so nodes refuse the volume until `recover` |
| A jump of B's clock against C's | It shows a pause, which run 2 has too |
| The hypervisor's VM generation ID | Not built or tested. Not every hypervisor has one, and a notification can follow B's vote |

So a loss is silent only if it is shorter than a generation, and no node that saw it asks before the revision has caught up.

**The test.** 64abe98 made the expected failure intermittent, and did not say why. It showed in 60 of 60 runs on 4 cores, so the cause of a miss is unknown. The old test restored only the log and the runtime
directory, so a checkpoint or a new epoch could survive the "image", and a timeout counted as a pass. The image now has every file, and both tests assert one outcome. They passed 12 of 12 runs.

## L32: all replicas are rolled back by less than a generation

The [first analysis](../bugs/k6-undetected-rollback.md) found no fix in the store, because copies look like a moved cluster. That missed that a move is provably complete in its two ordinary forms.

| Copies were taken | Evidence | Result |
|---|---|---|
| With no member | Any later join has stamped the disk | Mounts |
| With members, of which one is still running | Its client refuses a lower revision | Mounts, once that member has committed |
| With members, all of which are gone | None | **Refused until `recover`** |

If no voter has a valid stamp, the leader commits `store/copied` before any replica serves. That covers file-level copies, and block-level rollbacks within a boot. A mount compares that key's revision with the members'
last commits. The cost is one read at a mount, and a `recover` after moving all replicas of a cluster whose nodes had crashed. A rejoin does not check, because its client has seen the revisions.

The first version had two ways around the refusal. `leasefs fence` removed the dead members, after which the copy looked like one without members, and `bench populate` joined
without the check. The test showed both. Refusing the fence was rejected, because `recover` can need `fence --force` first. A tombstone now tells a fence from a leave, and a fence
after the copy keeps the refusal until the generation advances.

**Proof for the rest.** If all replicas are rolled back at the block level and reboot, or the store is etcd, they have the bytes of a power loss at the time of the image. Between two generations a `mkdir` changes nothing
on the disk. So no program can tell the two apart, and a power loss must be survived. Restoring a majority is outside the fault model. A stamp after each commit would add a synchronous disk write to the main job,
and bring no file back; the first analysis has that prototype. Likewise, a survivor vouches only for the commits that it has seen.
