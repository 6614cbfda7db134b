# Operations: rare cases and durations

This completes the [runbook](../../docs/runbook.md), as of commit e4d441f.

## Violations

| Violation | Meaning | Repair |
|---|---|---|
| `corrupt-record` | A key or value does not decode | Moves it to `lost+found/record-N`. A file past the size limit keeps its name and is cut at the limit |
| `dangling-entry` | A name leads to no inode | Restores the inode from the copy in the entry, or moves the entry to `record-N` |
| `missing-directory` | The root, or the parent of an entry, is no directory | Creates the directory, or moves its files to `lost+found` |
| `unreachable` | An inode has no entry | Restores its recorded name, or names it `lost+found/inode-N` |
| `cycle` | A directory is its own ancestor | Moves it to `lost+found/inode-N` |
| `entry-mismatch`, `link-count`, `invalid-inode` | An inode disagrees with its entries or with itself | Derives the fields from the entries |
| `extent-map`, `block-count`, `append-state` | An inode disagrees with its extent blocks or appends | Derives the fields, and raises the size to cover all data. Appends past the size limit go to `lost+found` |
| `missing-orphan-key` | No node would free an unlinked or truncated file | Keeps the data, as `inode-N` or by raising the size |
| `stray-key` | A key belongs to no inode or member | Gives extent blocks and appends an inode, and deletes other keys |
| `directory-time` | A directory has no valid times | Takes those of its inode |
| `overlap` | Two chunks use one block | Copies one of them. An overlap of two uncompacted appends remains |
| `account-usage` | The [usage](../../docs/quotas.md) of a user, a group or the volume differs from its inodes | Counts all inodes again |
| `unallocated`, `usage` | Blocks in use are recorded as free, or a total is wrong | Rebuilds the space records |
| `leak` | Used blocks belong to no file | Makes them the content of `lost+found/blocks-N` |
| `incarnation-counter` | An inode number could be issued twice | Raises the counter |
| `snapshot-hold` | The blocks that a [snapshot](../../docs/snapshots.md#space) holds differ from those of its files | Derives the holds again |
| `damaged-snapshot` | Metadata or data of a snapshot is missing or fails its checksum | None; delete the snapshot |
| `damaged-data` | A chunk is unreadable or fails its checksum | None; see [Damaged data](../../docs/runbook.md#damaged-data) |

`lost+found` is private to the user who ran the repair.

## Zombies

A node that has served mappings or `sendfile`, or has renamed or removed a directory, can have a child process, `/bin/sh`,
which aborts its FUSE connection when it dies. If both were killed, or a node that is not root had no `/sys/fs/fuse/connections`, the node can remain as a zombie with a
hung mount, and the file fence then fails. `umount -f` on the mount point ends that.

`TestSnapshotInAStoreBackupRestoresEveryFile` failed once with `ENOTCONN`, and passed 25 times alone. The watchdog starts at the first blocking notification,
and opened `abort` by device number only then. `strace` showed a clean stop start it 180 ms after the unmount. The kernel gives a free number to the next mount,
so the node's exit could abort any new FUSE mount of the host, such as that of a parallel test. The file is now opened at the mount. A test reproduces the abort;
that it caused this failure is inferred, because no log was kept.

## Detection of a restored store

Until step 4, `mount`, `grow`, `migrate` and `fsck --repair` refuse the volume. A node that stayed mounted fails all calls, also after
step 4. `leasefs store restore` is always detected. An etcd snapshot or a copied data directory is detected by a
[stamp on the disk](../../docs/format.md#generations) that is newer than it. There is none if all nodes crashed within a second of the
copy, if the disk refused writes from then on, or if only 0.3 has mounted the volume.

## Durations

Each figure is one run with three local replicas, on a virtual machine with 32 cores that other work kept saturated.
`leasefs bench populate --files N --data-interval 100` built the volumes.

| Command | Store | Files | Time | Peak memory |
|---|---|---|---|---|
| `bench populate` | Bundled | 40,000,000 | 447 s | 2.4 GiB |
| `status` | Bundled | 40,000,000 | 16 s | |
| `fsck` | Bundled | 40,000,000 | 62 s | 313 MiB |
| `fsck` | etcd | 500,000 | 12 s | 84 MiB |
| `migrate` | etcd to bundled | 500,000 | 36 s | 155 MiB |

## Import

Three runs with 40,000 files of 1 to 31 KiB, 200 in each directory. They used `leasefs up --nodes 6 --preallocate` and a
source in the page cache, on one virtual machine with 32 cores that other work kept saturated.

| Step | Measured | Extrapolated to 40 million files |
|---|---|---|
| One `rsync -a` of 2,000 files, for comparison | 18 to 25 s | 4 to 6 days |
| `list` | 0.6 s | 10 minutes |
| `copy`, 6 nodes with 16 jobs each | 11.4 to 13.4 s | 3.2 to 3.7 hours |
| `finish` | 3.5 to 4.2 s | 1 to 1.2 hours |

The last column is a linear extrapolation, not a measurement. It leaves out the time to read a source that is not cached.
`finish` is serial, so it takes longer for a tree with more directories or hard links.

## Rare cases of checks and backups

- `scrub`, `fsck` and `recover` list up to 100,000 violations; deal with those, and repeat the check.
- In `fsck` of a volume in use, records that change meanwhile, and `undecided_blocks`, are left to the next check.
- After a repair, a snapshot whose record was lost is named `recovered-ID`.
- `store backup` refuses an empty, retired or unrecovered store, and follows only symbolic links of the caller or root.
