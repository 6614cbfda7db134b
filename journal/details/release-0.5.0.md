# Each change of 0.5.0

The [changelog](../../CHANGELOG.md#050) summarizes these. They describe 0.5.0; later releases have changed several.

This release fixes bugs. **0.4.0 can lose confirmed data in plain use, so upgrade.** [Some issues remain](../../docs/known-issues.md).

## Data that 0.4.0 could have damaged

Most of this damage has valid checksums, so `scrub` and `fsck` do not find it. Compare the affected files with their sources, or compute them again.

| If you used | What could happen |
|---|---|
| A shared writable mapping beside an append, `pwrite`, `copy_file_range`, `fallocate`, `link` or `chmod` of that file, or after a fence | Synced bytes or stores were replaced by zeros or older data |
| `truncate` to extend a file with a shared writable mapping, on Linux 7.3 or with its FUSE fixes, while another node wrote beyond the old end | That synced write was replaced by zeros |
| `PUNCH_HOLE` or `ZERO_RANGE` on a busy machine, and then another node's write to that range | The first node's mappings and `sendfile` returned zeros for the synced write, and a store to that page saved them |
| A shared writable mapping, on Linux before 6.16 | A late writeback lost its stores, or undid a newer write |
| `read` into a shared mapping | Pages stayed zeros if another node or program used the mapped file meanwhile |
| `cp`, `sendfile` or `copy_file_range` of a file that was changing, or that another node had just closed | The copy was short, or had zeros that the file never had |
| SQLite or another user of advisory locks, on a node that was fenced or restarted | The former holder kept writing: committed transactions were lost, and uncommitted rows kept |
| An advisory lock that ended, as by an exit, while another written file was open | The next holder read old data. Updates were lost, and SQLite with `synchronous=OFF` kept the uncommitted rows of a killed writer |
| SQLite in WAL mode from several nodes | Reads returned old pages, databases were damaged, and a crash, a pause or a full volume lost committed transactions. Run `PRAGMA integrity_check` |
| `touch .` in a removed directory, by any user | Other users' new files on that node stayed empty |
| `rename` as a lock | Two nodes held it |
| `../NAME` after another node had moved the working directory | The wrong file was removed or replaced |
| `RWF_APPEND` by io_uring, a 32-bit program or a hidden caller; several appends in one `io_submit`; writes of over 1 MiB from several nodes | Appends were overwritten, torn or cut short, and writes interleaved |
| An io_uring file table, without `fsync` | The close returned before the data was saved |
| Truncation of a log that several nodes append to | Earlier records reappeared |
| A rename or link of a file with unsynced stores to its mapping, before a crash or fence of that node | The new name showed zeros or older data |
| Python's `shutil.move` or Perl's `File::Copy::move` of a file that had lost writes | Its copy published the partial file, without a mark |
| `umount -f` beside a shared writable mapping | Its unsynced stores were lost, and the file was not marked |
| A program that ignored the error of a `write` during a fence, as users of stdio do | Its later writes and `close` succeeded, and the file had a gap and no mark |
| `PROGRAM > out` on a full volume | The program succeeded, although its output was lost. `leasefs lost-writes` lists such files |
| A crash after a program had changed the mode or owner of its open, unsynced output | The partial file had no mark |
| The rename of a directory after a writer in it had crashed | A partial file was published |
| A clean stop or a restart of a node beside running programs | The last writes were discarded, or files went to the local directory beneath the mount point. Look for them there |
| A clean stop of a node beside a program that ignored the error of a `write` | Its partial output had no mark |
| A replaced, emptied, rolled-back or damaged replica | It voted without its log, and a further failure lost saved files. A damaged table spread to all replicas and backups |
| A mount that started during `migrate`, `fsck --repair` or `snapshot restore` | Its saved files were destroyed |
| A restore of the store | Files whose pages end in their own CRC32C returned other files' bytes. A node that had joined after the backup was not fenced, and a fenced one could rejoin the old replicas and overwrite files. Two restored copies could both be mounted, and a repair on the old replicas kept writing. A snapshot from before `recover` was damaged |
| The backup timer with an empty or retired store; `snapshot prune` after a clock jump | Good backups were replaced, or the newest snapshot was deleted. Take new ones |
| `fsck --repair` or `snapshot restore` with damaged metadata | A file read as zeros, or the restore deleted all files and failed |
| A fence agent with two volumes or a wrapper script; swapped, added or omitted NBD stripes, or the file of one stripe as `--disk`; a fenced 0.3 process; `up` of a copied cluster; `format --force` through another store | Saved files were overwritten. `scrub` finds these |
| An NBD server, or a disk file on Btrfs, whose disk failed writes | `fsync` succeeded for lost data. `scrub` finds these |

## Upgrade

The stored format is version 3. Restart the replicas one at a time, unmount **all** nodes, and mount them with 0.5.0. The first mount or
`recover` converts the volume, so there is no rolling upgrade of nodes and no downgrade. [Deployment](../../docs/deployment.md#upgrade-from-03-04-or-05) has the steps.
Coming from 0.3, also read [the table of 0.4.0](../../CHANGELOG.md#upgrade-2).

| Changed for programs | What to do |
|---|---|
| A process that has [lost an advisory lock](../../docs/consistency.md#lost-locks), and its descendants, get `EIO` from every change | Close the locked file, and take the lock again |
| Until then, so can an orphan, or a child of a container's init, that has started later in that process's cgroup | Run unrelated jobs in cgroups of their own |
| A `write` that a fence fails, unless it is synchronous, also fails its descriptor and [marks the file](../../docs/consistency.md#lost-writes). One that a lost lock refuses fails its descriptor, and marks only a new, truncated or unsynced output | Run the job again, or open the file again and accept it |
| A clean stop of a node [marks the unsynced outputs](../../docs/consistency.md#lost-writes) that are still open, even complete ones, except those with `O_APPEND` and some with `O_RDWR` | End jobs first, and open logs with `>>` |
| On a full volume, the `write` itself waits for space or fails with `ENOSPC`, instead of the `close`. An append of over 1 MiB is refused as a whole, with up to 1 MiB to spare | Check the result of `write` |
| A write to an ELF program that runs on another node fails with `ETXTBSY` | Replace it by `rename` |
| At the volume's limit, an append to a chunk that a snapshot holds gets `ENOSPC` instead of root's reserve | Delete a snapshot |
| A node records lock requests in `/dev/shm`. If it cannot, they fail with `ENOLCK` | Keep that directory writable, and across restarts of a node's container |
| The rename of a directory fails with `EIO` if a file below it has [lost writes](../../docs/consistency.md#lost-writes) | Remove or accept the file that `leasefs lost-writes` lists |
| `fallocate` [reserves its space](../../docs/quotas.md#preallocation), which counts in `du`, `df` and quotas. | Use `truncate` or `PUNCH_HOLE` for a sparse file |
| A splice beside a local `fallocate` or truncation and another node's truncation fails with `EINTR` instead of returning zeros | Repeat it |
| After another node has moved the working directory, a call with `..` can fail with `ESTALE` | Repeat it, or use an absolute path |
| After another node has resized a file, a write at exactly the old size fails once: with `EAGAIN` for io_uring, and `EINTR` for a hidden caller | Repeat it |
| At etcd's quota, `close` and `fsync` of a file that was just created or resized fail with `ENOSPC`, even without a write | Raise the quota |
| A handled signal no longer ends a blocked `close`, or cuts short an append of over 1 MiB that has lost the quorum. For a hidden caller, a kill may not end it either | Restore the quorum, or kill the process |
| A truncation or `chmod` that a signal ends after 20 s of waiting for another node fails with `EIO` | Repeat it |
| After 2 s without a quorum, loads from mappings block, and so do programs that run from the volume | Keep the tools that repair the store on a local disk |

| Changed for operators | What to do |
|---|---|
| The packaged unit and `up` pass `--keep-mount`, so a stopped node's mount fails calls with `ENOTCONN` | Run `umount` after `systemctl stop` to remove it |
| A stop waits until its writes are published, and exits with 1 if any were lost | Allow 10 minutes, as the unit does |
| `trust-data` and `fence-skip-reset` are refused in configuration files and the environment | Pass them as flags, and install the new store unit |
| Incomplete TLS settings, and settings in a second YAML document, are refused | Set certificate, key and authority, in one document |
| `follower-reads` and `apply-backlog` have no effect | Turn `follower-reads` off before the upgrade |
| `format --force` refuses a disk on which a node of another store has not unmounted | Stop or fence those nodes, and add `--assume-fenced` |
| `grow` refuses a size that a mounted node cannot reach | Rescan the device on every node first, or restart the NBD servers and nodes |
| An empty replica at a new address does not take over the member of its name | Run `store member add` first |
| `store backup` and `certs --force` replace the target of a symbolic link, and only a regular file. They refuse a link of another user than the caller or root, and `certs` one to the authority's files | Pass the target's path |
| `store backup` replaces a file only with a later backup of the same volume | Move old backups away after a new `format` |
| `fsck --repair`, `recover`, `snapshot restore` and `migrate` exclude mounts and each other. On a restored store, `fsck` and `scrub` exit with 1 | Run one at a time, and `recover` first. Finish a `migrate` of 0.4.0 with that release |
| `recover` fences the nodes that joined after the backup | Always pass the nodes' fence flags |
| `recover` and `snapshot restore` write to the disk, so that no node can use another copy of the store | With a fence agent, pass this host's `--node-name` |
| `lost-writes` waits for the fences of dead nodes, and exits with 1 if one is missing | Run `leasefs fence` for the nodes that it names |
| `import-tree` fails if an extended attribute or ACL is not copied | Verify earlier imports with `rsync -aAXni` |
| `recover` and `snapshot restore` refuse a volume of format 1 or 2 whose nodes may still run | Stop or fence them, and add `--assume-fenced` |
| The stripes of an NBD disk get labels at the first mount, [unless a backup may use their blocks](../../docs/fencing.md#a-disk-server-with-nbd) | Upgrade servers and nodes together, and check the order of the stripes first |
| An NBD port refuses a second connection and another node's name. The agent's `server=` must list every stripe | Give `fsck` its own export |
| Nodes that use one switch of a fence agent share a lock in `/run/lock` | Run them as one user, and share that directory between containers |
| The replicas of `up` admit only their own user and root | Run commands as that user. The kernel needs `CONFIG_INET_TCP_DIAG` |
| A snapshot mount has the type `fuse.leasefs-snapshot`, and `info` and `locks` refuse its paths | Check scripts that match the type |
| An import keeps its target at mode 0700 until `finish` | Let users in afterwards |
| `import-tree copy` and `finish` refuse the lists of an interrupted `list` | Remove `.import`, and list again |
| A node runs at nice -15 | Pass [`--nice`](../../docs/reference.md#mount) for another priority |
| The example configurations serve metrics on localhost | Set an address of the management network |

## Also fixed

- **Hangs and crashes:** `SEEK_DATA`, and so `cp`, after an append and a truncation; `ftruncate` with dirty mapped pages; racing creates; `mmap` beside `io_submit` or a large `writev` append; killed callers
  during an outage; an interrupted `rewinddir`; the rejoin of a fenced node; a node's exit after `umount -l`; a hidden caller's rename of a shared log. A large hole punch, a reader of many growing files or a frozen disk file got a healthy node fenced.
- **Wrong answers:** old sizes, owners, ACLs and directory modes in the kernel, and a stopped node's old names; listings and `seekdir` that missed names; `getcwd` after a local rename; wrong errors of racing
  creates and renames; `ENOSPC` for freed or added space, and for `sendfile` or a mapping of a shared log; shared appends that succeeded without a quorum; a multithreaded job or a shell script that exited during an outage before its output was visible; stale follower reads.
- **Marks of lost writes:** a crash no longer marks a file whose writes were all synced, and SQLite recovers on another node by itself after a fence too. Another database, such as PostgreSQL, still needs [`lost-writes accept`](../../docs/runbook.md#lost-writes) after a fence. `lost-writes` and `scrub` omitted files.
- **Security:** any local user could control the store of `up`, crash a node with io_uring, bypass quotas, or read private files during an import.
  A replica with an empty `tls-ca` trusted the system's authorities.
- **Availability:** a leader with a hung disk was never replaced; one foreign endpoint failed a mount; moved or removed replicas could not start; `format --force` or reads alone
  exhausted the replicas' memory; a second connection or a restart of the NBD server cost a mount its disk; `store backup` and `snapshot create` could hang. The `store` commands refused endpoints with `http://`.
  A local cluster could not restart after an interrupted `snapshot restore` or `migrate`. A replica exited long after its disk had been full. Writes to a restored preallocation that did not fit were accepted, and then discarded, also right after the restore; rewrites beside it took 1 s each.
- **Leases and fences:** a stall of etcd ended all leases, and with them unsynced writes; an election of the bundled store delayed a dead node's takeover beyond 10 s;
  two fencers of one node reset a SCSI disk at once, or one finished while the other's NVMe preemption was draining.
- A node that joins an outdated copy of the store fences none of its members. `fsync` succeeds in a snapshot mount.
- `fsck --checksums` names damaged snapshots even after 100,000 other violations.
- A killed `store restore` can be repeated. `quota set --inodes` is always decimal, and sizes between 0 and 1 byte are refused.
  `import-tree` keeps the hard links of FIFOs and devices. `st_blocks` in a snapshot mount includes preallocations.
- An append to a shared log replaces an mtime that is in the future.
- A write-only output whose last write got `ENOSPC` from a [reserve](../../docs/quotas.md#at-a-limit) is marked at its `close`, so `mv` does not publish it.
- On a full volume, a write waits for the fence of a dead node that had a removed file open, instead of failing with `ENOSPC`.

[journal/bugs](../bugs) has the cause and the test of each.

## Costs

[Performance](../measurements-0.4.md#cost-of-the-fixes) compares this release with 0.4.0. The time of the items that it omits was not measured.

- The kernel caches no directory's attributes, so each component of a path takes a request.
- Each MiB of a larger `write` takes one more read of `/proc`. While a node has no free descriptor, a call can wait 1 s for such a read.
- A loop of `write` and `fsync` takes two commits in each round instead of one, also on a shared log.
- The end of an `fcntl` lock waits for the publication of its process's open files, and the end of a `flock` or OFD lock for that of all open files on the node.
- The end of an exclusive advisory lock publishes the file's mapped pages. A SQLite commit in WAL mode is synchronous at every level of `synchronous`.
- Each write through an io_uring file table takes a commit, and each run of a program on the volume two. An open of an executable for writing reads the store once more.
- On a nearly full volume, `fallocate` can take 1 s, and overwrites beside preallocations wait for the space of earlier ones. Once a volume has had a preallocation, users can write up to 32 MiB less, and root leaves 0.25% free, or up to 1.5% of a small volume.
- `snapshot restore` and `fsck --repair` count the usage before they end, instead of leaving that to a node.
- On a full volume, a write can wait for as long as the compaction of a shared log advances.
- Under a block limit, faults on mapped holes make the node write back its dirty pages, for which they can wait 10 s. The close of a file that another node has used during its writes takes one more commit.
- A change of a file waits 5 s, up from 2.3 s, for a dead node that had looked it up.
- A rename, link or `fsync` of a file that another node is writing waits for the file's readers. Each change of a size tests one more key.
- A rename or link of a writably mapped file writes back and drops its pages.
- The rename of a log that another node keeps appending to takes 2 s, up from 1 s.
- The `close` of a new empty file takes one more commit. A shell's `>` closes a duplicate before its first write, and so takes two more. The last close of each changed file adds another, so create, write, close and rename take four commits, up from three.
- A truncation reads the store once more, and waits up to 2 s for other nodes' shared appends. With dirty mapped pages, it has those nodes discard them, and waits for a dead one until its lease ends. A recall waits for a whole large write, for up to 20 s.
- Synchronous `O_DIRECT` overwrites of one file run one at a time on a node. Appends of 256 bytes or more by io_uring and hidden callers take the file's lock.
- Before Linux 6.16, the node opens a file at each recall of its writable pages, and inotify reports that. A recall or unlock waits for a local truncation that has suspended their writeback, and up to 90 s for writeback that is queued behind prefetches.
- A truncation that blocks the writeback of mapped pages for 20 s fails with `EINTR`. Other nodes wait for a `PUNCH_HOLE` or `ZERO_RANGE` whose caller gets no CPU.
- After a `chown` or a read of `security.capability`, concurrent `stat` calls on a file that the node does not have open read the store one at a time, until it evicts the inode. For 8 processes and a busy shared log, the median rose from 1.5 to 13 ms.
- The extension of a mapped file can delay a recall by up to 5 s, and a fault on a page beyond the kernel's size can wait 0.5 s.
- Truncations of one file on several nodes beside a `sendfile` can take 2 to 3 s.
- A write to a mapped page invalidates it first, and a `read` into a shared mapping copies its data three times.
- The rename of a directory reads every name below it, and delays path walks through its parents by up to 200 ms.
- The leader answers all linearizable reads, and applies writes on one core. `store backup` reads at most 48 MiB/s, and verifies every block, as do transfers between replicas.
- An NBD connection, and a disk file on Btrfs, overlayfs, FUSE or NFS, execute one write at a time.
- On etcd, each node sends three more requests every 400 ms, and a node that joins after all others have died fences them 3.6 s later.
- With reservations or a fence agent, each node writes one block a second. `format --force` of a used disk takes 3 s longer.
- Reads of data from earlier releases compute two checksums.
