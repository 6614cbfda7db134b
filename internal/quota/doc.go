// Package quota counts the blocks and inodes of each user and group, and enforces limits on them.
//
// Each transaction that changes an inode's usage logs the difference inline. At every revision, the usage of the
// inodes below the count cursor equals the counters plus the logged changes of those inodes. One node merges the
// logs into the counters, and advances the cursor on a volume that has none yet. Records that do not decode are
// skipped; fsck reports them.
//
// Lock order: credit.renewing, then either the locks that Publisher takes or Tracker.mutex.
//
// # Overshoot
//
// Each node admits calls from a *credit*: its share of half of what remained at its last read of the usage. Before it takes the next
// credit, it publishes what it has admitted. So one writer stops at the limit, and many exceed it by at most:
//
// Limit | Bound:
//
//   - Bytes | The larger of 0.5% of the limit and 16 MiB for each node, plus up to 1 MiB for each write in progress, or all of an
//     append
//   - Inodes | The larger of 0.5% of the limit and 256 for each node, plus the creates in progress
//
// The same bound applies to the reserve and to preallocations.
//
// # Preallocation
//
// fallocate reserves its range, so a later write there gets neither ENOSPC nor EDQUOT, within these limits. The space counts at once
// in du and in quotas, and within 1.5 s in df. A truncation or deletion releases it, and so does PUNCH_HOLE for whole chunks of 64
// KiB.
//
// Subject | Detail:
//
//   - Other writes | While reserved blocks are unwritten, all writes, root's too, leave them free, and also 0.5% of the volume for the
//     overshoot. A small volume keeps 64 MiB, or 3% if that is less. Users also leave half of the latter beside root's reserve
//   - Duration | A call takes 1 s if it leaves under 10% or 4 GiB free, and is the first such call or takes an eighth of what remains.
//     In that time all nodes learn of it
//   - Rewrites | A write to a partly stored chunk needs a second copy until the old one is freed. On a nearly full volume, such writes
//     to any file wait for earlier ones, so that they leave the reserved blocks free. That applies from the volume's first fallocate
//     on. Nodes then take turns, which can take seconds for each write
//   - Snapshots | A write to a 64 KiB chunk that a snapshot holds needs a copy of it. Other writes leave room for the copies of the
//     reserved chunks that were partly written at the snapshot; df shows that room as free. The write can get ENOSPC if the volume
//     lacked that room at the snapshot, beyond 32 MiB or 1.5% of a small volume, if the chunk's last reserved byte was written before
//     it, or if the fallocate came after it
//   - Restores | A restored snapshot has its preallocations, also if other snapshots hold their space. Then a write there gets ENOSPC
//     once only the room for the overshoot is free, and other writes get it at once. A page fault gives SIGBUS instead
//   - Chunk ends | A write stores its chunk from the start, so a later write to the skipped bytes is a rewrite. Therefore a volume
//     that has ever had a preallocation keeps half of the room for the overshoot free, even from root: 0.25%, or on a small volume 32
//     MiB or 1.5%. Users leave up to 32 MiB beside root's reserve. df shows both as available
//   - Many ranges | A file can have any number. Beyond 1,024, a fallocate takes a second commit, and a publication one more read of
//     the store for each 4 MiB that it touches
package quota
