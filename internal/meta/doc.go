// Package meta defines how a volume is stored in the key store: its keys, the encoding of its
// records, and the writes that keep related keys consistent. It does no I/O, except to load the
// volume record. Decoders return ErrCorrupt for bad bytes and never panic.
//
// This comment specifies format version 4. In the lists, "|" separates the columns that the preceding line names, and "-" is an empty
// column.
//
// # Disk
//
// A block is 4,096 bytes.
//
// Blocks | Content:
//
//   - 0 | Superblock
//   - 1 | On a striped NBD disk, a copy of stripe 0's label
//   - 2 | Zeros, which each node under a fence agent rewrites to test its access
//   - 3 | Version 3. The recovery block
//   - 4 to 31 | Reserved
//   - 32 to 223 | Version 3. Member slots
//   - 224 to 255 | Generation stamps
//   - From 256 | Version 4. extra_slot_count further member slots: 1,024 if the volume was created with version 4, and otherwise none
//   - After those | area_count areas of area_blocks blocks. Area n starts at block 256 + extra_slot_count + n × area_blocks
//
// Superblock bytes | Field (little-endian):
//
//   - 0 to 7 | LEASEFS\0
//   - 8 to 11 | The format version at the creation of the volume. A recovery raises 1 to 2, which 0.3 refuses
//   - 12 to 15 | Zeros, or the value that keeps the checksum unchanged by that raise
//   - 16 to 31 | Volume UUID, which must equal the one in the store
//   - 4,092 to 4,095 | CRC32C of all earlier bytes
//
// Each stripe of an NBD disk has a label: LFSLABEL, a 16-byte ID of the disk, the stripe's index and the stripe count (4 bytes each),
// and the label's row (8 bytes), all little-endian. A row is one unit of 256 KiB from each stripe. The label row is the first after
// the end that the volume had when it was labeled, and block numbers skip it.
//
// File data has no header. It is written only to unreferenced blocks, never in place.
//
// # Keys
//
// A key is lfs/<volume name>/, one class byte, and the components below. A number in a key is 8 bytes, big-endian. An incarnation is
// one membership of a node; ids start at 1 and are never reused. The root is inode 1. Any other inode number is the creating
// incarnation × 2^36 plus a counter, and is below 2^62.
//
// Class | Components | Value:
//
//   - "V" | - | JSON: uuid, format_version, area_blocks (a multiple of 64, at most 32,768), area_count, extra_slot_count, recovery_id
//     (replaced by each recover), recovered_incarnations (the members in the backups or the snapshot that were restored), may_have_reused_blocks (a
//     recovery has found lost commits), restoring_snapshot (a name, during its restore). During and after a migrate: migration_role
//     (target for an unfinished copy, source for a retired store) and disk_uuid; uuid is then a random one that both stores share
//   - "i" | inode | Inode
//   - "e" | parent, name bytes | Entry
//   - "t" | directory | Directory times
//   - "u" | directory | Empty, version 2. A change of entries rewrites it if it cannot raise "t"
//   - "p" | inode, extent block index ≥ 1 | chunks
//   - "k" | inode, end block | Version 3. uint first block: a preallocated range for which the inode's record had no room. These
//     ranges are disjoint, but may overlap those of the record
//   - "a" | inode, incarnation, sequence | int time, chunks: one append
//   - "G" | inode | Empty. Appends commit while it exists
//   - "w" | inode, incarnation | Empty, while that incarnation may buffer appends, or has an unfinished descriptor of a shared log
//     that the inode does not list. It counts as an unfinished writer of kind 1
//   - "x" | inode, incarnation, kind | Version 4. Empty: a call has failed after the end of that incarnation. The coordinator, and
//     each join before it serves, replaces the key with a loss of state 1 and that kind
//   - "v" | inode, incarnation | Only version 3. Empty, while a writer had the file open without its lock. A recovery or restore turns
//     it into a "w" key
//   - "r" | - | Version 3. Empty. The first fallocate creates it, and one that leaves little free space rewrites it. With the
//     component 0, each one that takes over 1/1,024 of the remaining space or quota does
//   - "f" | inode | uint: the incarnation that compacts the appends
//   - "O" | inode | uint: the incarnation that reclaims an unlinked or truncated file
//   - "o" | incarnation, sequence | Version 2. uints to the end of the value: unlinked inodes that need no "O" key. Some may be
//     reclaimed already
//   - "Z" | - | Empty. Each move of a directory to another parent rewrites it. In version 4, ExclusiveBroadcast is a hint that a
//     caller has reserved the next such broadcast
//   - "b" | area | Bitmap
//   - "s" | area ÷ 1,024 | Usage page
//   - "U", "F" | incarnation, sequence | runs to the end of the value: allocation log, free log
//   - "S" | - | uint set bits in all bitmaps, int free bound. If there are "h" keys, the first number includes held blocks, and two
//     uints follow: the number of those keys, and the held blocks that are in no bitmap. In version 4 a third follows them unless it
//     is 0: the free blocks of retained areas. A fourth, after all three, is the free cursor: the frees up to the bound are merged
//     exactly in the areas before that block. Without it any of them may be merged, but no later allocation is
//   - "J" | snapshot | Version 2. JSON: name, created_at, complete, inode_count, referenced_bytes, metadata_bytes, segment_count, and
//     in version 3 partial_chunk_blocks: the blocks of its preallocated chunks that are not completely written, and
//     recovered_incarnations: that of "V", plus the members at its revision. In version 4 live_incarnations: those with a lease at
//     that revision
//   - "j" | snapshot | With the lease of its creator. Empty until the revision is fixed, then uint 2, and 1 once the holds are stored
//   - "m" | - | Version 3. Empty. The coordinator does not merge for up to 5 s while it exists, so that an edit of holds can commit
//   - "h" | area, snapshot | A hold
//   - "z" | snapshot, the bytes of its last key | A segment
//   - "c" | kind, id | Version 2. The merged usage of the volume (kind 0, id 0), a user (1) or a group (2)
//   - "y" | incarnation, sequence | Version 2. Unmerged usage changes to the end of the value
//   - "Y" | - | Version 2. uint: the count cursor
//   - "l" | kind, id | Version 2. uint limits on bytes and on inodes, or 0. Each change also rewrites the empty key "l"
//   - "W" | area | uint owning incarnation, bool released
//   - "N" | - | uint: the last incarnation id that was issued. In version 3 the byte 3 follows
//   - "g" | - | uint: the generation
//   - "B" | - | Version 3. The name of the running offline command, a newline and a random token, with its lease. Each join, and each
//     commit of another command, requires its absence
//   - "#" | - | JSON, for unlabeled stripes: stripe_count, and accepted_stripes, whose damage is accepted for the files up to
//     last_incarnation
//   - "~" | the top 16 bits of inode × 0x9e3779b97f4a7c15 | The last removed directory with that hash: uint inode, mode, uid and gid,
//     int atime, mtime and ctime
//   - "T" | - | Random bytes that identify the last commit of an offline command
//   - "M" | incarnation | In version 3 the byte 3, or 131 if the peers revoke its lease, as always in version 4, then JSON: node_name, version, lease,
//     fence_identity, join_lease, disk_bytes, fence_error, takeover_count, offline_command (a repair). Its deletion records the fence
//     or leave
//   - "A" | incarnation | Empty, with the lease of the incarnation, which replaces that lease after each election in the store
//   - "q" | incarnation | Version 4. Empty, while its peers suspect it: its heartbeats then extend no validity. "C" once that has
//     lasted for 2.1 s, after which a fence need not wait for its caches
//   - "C" | incarnation, lease | Its fence identity, while a fence agent or a reset that needs quiescence runs against it. Empty
//     during any other fence of a reservation. The key has its own lease
//   - "E" | incarnation | Its "M" record, from a reservation fence until its host joins again. No other host may use its initiator
//     names
//   - "d" | kind, incarnation | Version 4. JSON: node_name, fence_identity, horizon. The revoked incarnation keeps its areas and slot
//     (kind 1), its pins (2), or the orphans after horizon (3)
//   - "H" | incarnation | uint: the revision of its read horizon
//   - "X" | incarnation, lane byte, optional marker byte | uint: the sequence number of its last batch, or of a failed operation in
//     it. Without a marker byte, the inline log follows
//   - "D" | incarnation | A tombstone: "F" from its fence, or empty from its leave, until its keys are swept and its "O", "o" and "f"
//     work is adopted
//   - "L" | inode, 1, incarnation | Empty: a shared lock. In version 4, the byte 1: a lock of only the size and extents
//   - "L" | inode, 2, incarnation, sequence | Empty: the position of a node's waiters for the inode lock. In version 4 it can offer a
//     write to the nodes ahead of it: uint offset, uint attribute version, int time, and chunks with one chunk, whose blocks
//     are in no log
//   - "P" | inode, incarnation | Empty: the file or directory is open
//   - "n" | inode, incarnation | A subscription: the file is open for reading. Empty, or the uint attribute version that the node's
//     kernel has
//     Version 4: the bytes 0 and "a" if the file is open only for appending.
//   - "+" | inode, incarnation | Empty, version 4, optional: that node has an append to commit, after which it notifies the subscribers.
//   - "I" | - | Version 3. The subscription epoch: the byte 0 if it is confirmed, and otherwise 1. A node deletes it if a full store
//     refuses its "n" or "P" key
//   - "=" | 0 or 1 | Version 4. A shared round of subscription requests rewrites the empty key 0 at its start, and at its end stores the
//     uint revision of that in key 1, and the uint id of each member that has not acknowledged.
//     That value counts only for a change that precedes the write of key 1
//   - "R" | incarnation, inode | A request to release a lock: empty, or in version 2 the uint incarnation to wake afterwards.
//     In version 4, a zero byte after that lets the holder keep a lock of the size and extents
//   - "R" | incarnation, 0, inode, subtopic | Empty, version 2: a wake-up, which its recipient deletes. The subtopic is 0 for a queue,
//     1 for a subscriber's acknowledgement, or the acknowledging holder of advisory locks
//   - "R" | incarnation, inode, sending incarnation | Empty: a notification of a subscriber, which deletes it once its kernel is
//     current
//   - "R" | incarnation, inode, sending incarnation, 2 | Empty, version 4: a probe of an unfinished writer, which deletes it once the
//     inode has its losses
//   - "R" | incarnation, 1, sending incarnation, 5 | Empty, version 4: a subscription request. Its recipient deletes it once each of its
//     open files has an "n" key or a current kernel
//   - "R" | incarnation, inode, sending incarnation, 3 or 4 | Empty, version 4: a broadcast of a new owner or ACL (3), or of a directory's
//     new name (4). Its recipient deletes it once its kernel is current. The sender's own key lasts from the change until all have.
//     That key can have the value ExclusiveBroadcast, whose commit also rewrites the topology key
//   - "K" | inode, incarnation | Advisory locks to the end of the value: uint owner, first byte, last byte, pid; bool exclusive; uint
//     kind: 0 fcntl, 1 flock, and in version 2, 2 for an fcntl lock that is known to be a process's; plus 3 while its file is known to
//     be open
//   - "Q" | inode, incarnation, sequence | As "K", with one request that waits. It stands for all equal requests of the incarnation
//
// In "L" and "R" keys, a directory's number plus 2^62 stands for its children lock. That is a shared lock on every inode whose record
// has that parent and a name, but no writer and no shared append. In version 2, the number plus 2^62 + 2^63 stands for its time lease.
// No node writes "t" or "u" while another node has a shared lock with that number, except to remove the directory.
//
// A "K" value whose locks have pid 2^32-1 is a delegation: the incarnation keeps its locks on that inode in memory. The value has an
// exclusive fcntl lock and flock on the whole file. In "R" keys, the inode's number plus 2^63 stands for it. In version 2 its recall
// has the form of a notification. A shared fcntl lock of owner 0 on byte 2^63 means that the incarnation runs the file. It is never
// part of a delegation.
// In version 4, an exclusive delegation whose first lock has owner 1 is a reservation: another incarnation has stored it with an unlock,
// for the request at the head of the queue. Its incarnation replaces or deletes it.
//
// A lock, pin, recall or area of an incarnation without an "M" key is revoked, unless a "d" key keeps it.
//
// # Values
//
// Type | Encoding:
//
//   - uint | Unsigned LEB128
//   - int | Zigzag LEB128. Times are nanoseconds since 1970
//   - bool | uint 0 or 1
//   - string | uint length, then the bytes
//   - run | int first block − the end of the previous run in the value (at first 0), uint block count. A run lies within one area
//
// A value with bytes missing or left over is corrupt. Each commit first passes its values through their decoders.
//
// # Inode
//
// Fields, in order | Type | Meaning:
//
//   - mode, uid, gid, links, device | uint | As in stat. A directory has 1 link, and an orphan 0. Mode 0 is an orphan that is being
//     freed
//   - size, blocks | uint | Without appends. size is at most 2^62, also with them. blocks counts the blocks of all chunks
//   - writer | uint | The incarnation with the exclusive lock, or 0
//   - parent | uint | With name, the inode's only entry. Both are empty for the root, an orphan, and a file that got a second link
//   - extent block limit | uint | No "p" key has this index or a higher one
//   - ctime, ctime − mtime, ctime − atime | int | A directory's mtime is in its "t" key, and its ctime is the later of the two
//   - flags | uint | 1: shared append; the file may continue in "a" keys. 2, in version 2: the kernel of writer, unless that is 0, may
//     have dirty pages. The next 32 bits count the changes of the size, the permissions and flag 1. 2^34, in version 3: a
//     preallocation follows. 2^35, in version 3, and with every writer in version 4: the lock is no unfinished writer of kind 1. 2^36,
//     in version 3: the preallocation may continue in "k" keys. 2^37, in version 3: the announced truncations follow. In version 4,
//     2^38: the writer section follows, 2^39: the mapped holes follow, 2^40: a regular file has lost its last execute bit, and
//     2^41: the content revision follows the mapped holes. That int is an earlier revision of this key with the same size and extents
//   - preallocation | uints | The blocks of its ranges that no chunk stores, and the number of ranges here, at most 1,024. Then for
//     each, its distance from the previous one and its length, in blocks of the file
//   - announced truncations | uint | Written by 0.5.0, and no longer used
//   - writer section | uints | The saved size, the log state, the kind of the loss, and the number of unfinished writers. Then
//     for each, its incarnation and kind: 1 update, 2 new file, 3 output, plus 4 if only lock holders have written. The log state is
//     1 for a shared log, or 4 × the CRC-32 of the last appending node's name, plus 2 if another has preceded it.
//     The saved size is 0 unless a kind exceeds 1
//   - mapped holes | uint | The blocks of holes that the kernel of writer has as writable pages. They count in the usage
//   - name, target | string | target is that of a symbolic link
//   - xattrs | uint count, then string name and value | ACLs are the attributes system.posix_acl_access and system.posix_acl_default
//   - extent block 0 | chunks | -
//   - loss state, loss writer | uint | Version 2, and only if the file is marked. State 1 is possible, 2 confirmed, 3 confirmed but
//     not yet reported by an fsync. Version 3's state 4 reads as 1, and an added 256 is ignored. The writer is an incarnation, or 0
//     for several. The kind is at least 1. A revoked unfinished writer implies state 1, and so does a revoked writer with flag 2 or in
//     recovered_incarnations
//   - unreported writer | uint | Version 4, and only if no fsync has followed the loss of a revoked incarnation: its id, or 2^26 for
//     several, or once its process has joined again
//
// # Directory times
//
// Value of "t" | Written by | mtime and ctime:
//
//   - int ctime, int ctime − mtime | mkdir, utimensat, migrate, and every change in version 1 | As stored
//   - Byte 0xff, then a base in 8 bytes, big-endian | A change of entries in version 2 | The base plus the later revision of "t" and
//     "u", in nanoseconds
//
// The base is the node's time minus the latest revision that it has seen. The transaction writes it if it exceeds the stored value in
// byte order, and otherwise rewrites "u". Either way the sum increases.
//
// # Entry
//
// uint inode, uint file type (mode ÷ 4,096), and optionally a copy of the inode's value. The copy is there if the inode has a name and
// takes at most 1,024 bytes. One transaction then writes both keys, so their revisions are equal.
//
// # Extent map
//
// A file is an array of 64 KiB chunks, in extent blocks of 64 chunks. An absent extent block or chunk is a hole. Each change to an
// extent block also rewrites the inode. chunks is a uint count, then for each chunk:
//
// Field | Type:
//
//   - 65,536 − stored length. A stored length of 0 is a hole, which has no further fields | uint
//   - Stored length − valid length. Bytes past the valid length were truncated, and read as zeros | uint
//   - The low 32 bits of the XXH64 of the stored bytes, or their CRC32C as before version 3. A reader accepts either | 4 bytes,
//     little-endian
//   - As many runs as hold the stored length | run
//
// No block belongs to two chunks. Extent blocks that lie wholly past size are left from a truncation, and the file then has an "O"
// key.
//
// # Appends
//
// The file continues after size with the chunks of its "a" keys, end to end, in the order of the keys' revisions. Each chunk adds its
// valid length, which in version 2 a truncation can lower for the last one. An append compaction rewrites them as ordinary chunks and
// deletes the keys.
//
// # Space
//
// A bitmap has one bit for each block of its area, least significant first. A usage page has the number of set bits of 1,024 areas,
// each as 2 little-endian bytes. An absent key stands for zeros.
//
// The used blocks are the bitmaps with these log records applied in order: the frees whose revision is at most the free bound, all
// allocations including inline ones, and the remaining frees. They are exactly the blocks that "i", "p" and "a" keys refer to.
//
// # Inline log
//
// In version 2, the value of a lane's "X" key continues with sections: an index byte, a uint length, and entries. Index 255 has the
// entries of earlier batches. Any other index is that of an operation in the last batch, whose section counts unless the marker key
// with that index has the same sequence number.
//
// Entry | Meaning | Spills to:
//
//   - uint 1, int first block, uint block count | An allocation | "U"
//   - uint 2, uint inode | An orphan | "o"
//   - uint 3, change | A change of usage | "y"
//
// A spill moves entries to those records in one transaction. It happens before the incarnation's horizon reaches them, before it
// releases their area, and at the latest with the deletion of its "M" key.
//
// # Snapshots
//
// A snapshot has a random id. It copies the "O", "a", "e", "f", "i", "k", "p", "t", "u", "v" and "w" keys of all linked inodes at one
// revision, in key order, and entries without their copy of the inode. A segment is a Zstandard frame of about 48 KiB of them. Each
// is a uint length of the prefix shared with the previous key, the rest of the key and the value as strings, and an int revision,
// which is 1 except for "a", "t" and "u".
//
// A hold is a Zstandard frame of the bitmap of the blocks that those records refer to in one area. Held blocks are not allocated,
// and usage pages count the union of an area's bitmap and holds. A hold that does not decode covers its whole area. The free bound
// never lies between the creation of a "j" key and its change to 2. After that, a merge saves a bitmap as a hold before its first
// change. A snapshot that is not complete and has no "j" key is being removed: first its holds, last its "J" key.
//
// # Usage
//
// A usage is four ints: blocks, inodes, and the part of each that belongs to orphans. A fifth, unless it is 0, has the blocks that are
// preallocated and unwritten. A change is a uint inode, uid and gid, then a usage to add; with the fifth number, 2^32 is added to the
// uid. Inode 0 stands for any inodes below the cursor.
//
// The "i" records below the cursor add up to the "c" values plus the changes in "y" and "X" whose inode is below the cursor. A cursor
// of 2^62 covers all inodes. If "Y" is absent, a node deletes the "c" keys and advances the cursor from 0. Delete "Y" only while the
// volume has no members.
//
// # Generations
//
// A node increments "g" when it joins or leaves, and the coordinator every second. After that commit it writes a stamp to block 224 +
// generation mod 32: the volume UUID, the generation and the value of "N" (8 bytes each, little-endian), and the CRC32C of those 32
// bytes. A block with another UUID or a wrong checksum is ignored.
//
// After its first stamp, a node writes member slot number incarnation mod (192 + extra_slot_count): the volume UUID; the incarnation, that
// generation and the length of its "M" value (8 bytes each); that value; and a CRC32C. A clean leave sets the generation to 0. A join
// skips the ids whose slot a member or a "d" key of kind 1 has, and fails if none remains. The node then checks the stamps again, and writes no data before that.
//
// recover fences the members whose slot has a generation above "g". It writes the recovery block: the volume UUID, the length of a
// new random recovery_id (1 byte), that ID, and a CRC32C. It then writes the greater of "g" and the newest stamp, plus 2^32, to all 32
// stamp blocks. It fails if the recovery block has changed meanwhile, and starts over if the slots show another member. Otherwise it
// stores that value in "g", and the ID in "V". Only the copy of the store whose recovery wrote the block last can be mounted. Nodes of
// 0.4 and earlier have no slot, so a volume that they mounted last needs --assume-fenced.
//
// The volume needs recover if a stamp exceeds "g", if an intact recovery block has another ID than "V", or if the key store/restored
// is newer than "V". That key is outside all volumes, and leasefs store restore writes it. The replicas write store/copied when all
// have started from copies. The volume then needs recover if it has members, none has written "H" since, and none is alive.
//
// # Versions
//
// Each version includes the earlier ones. A join of an older volume requires that it has no member, and raises format_version and
// rewrites "N" in the same transaction. So does recover. No record is rewritten; internal/migrate converts a few keys. Release 0.3
// fences and attaches before it reads the version, so the byte 3 in "M" and "N" stops its decoders.
//
// internal/meta/testdata has a volume of each version with every type of inode, uncompacted appends, an orphan and unmerged logs; from
// version 2 on it also has a snapshot and a quota. Every later program must read all of them. Never replace one: add one for each new
// version.
//
//	go test ./internal/meta -run OpensWhole -write-volume testdata/volume-v5.json.gz
//	go test ./internal/meta -fuzz FuzzDecoders
//	go test ./internal/disk -fuzz FuzzDecodeSuperblock
package meta
