# Each change of 0.6.0

The [changelog](../../CHANGELOG.md) summarizes these, and has the upgrade steps and costs.

## Added

- [`leasefs reload`](../../docs/deployment.md#reload) replaces a node's process under running jobs, from this release on.
- Reread files stay in a `--read-cache`, by default up to an eighth of the machine's memory; `--memory-limit` alone keeps the old bound.
- New volumes support 1,216 nodes. Older ones refuse more than 192, which `recover` could not fence.
- NBD servers need no nbdkit, and serve requests concurrently. Rewriting a small file takes one commit fewer.
- [`leasefs exec -- PROGRAM`](../../docs/reference.md#exec) passes the whole paths of `stat` and similar calls to the node.
- Nodes run on [Linux 5.15 and 6.1](../../docs/posix.md#minimum-kernel). Before 6.6, `MAP_SHARED` gives `ENODEV`.
- An RPM, [`--fence rbd`](../../docs/fencing.md#ceph-rbd), and [guides](../../docs/deployment.md#slurm-containers-and-samba) for Slurm, containers and Samba.
- `bench publish --files` and `--result-share`, and the rig's `populate` role.

## Faster

- Listings of quiet directories with up to 1,024 entries are cached.
- Small overwrites that many nodes save to one file [share commits](../decisions/combined-writes.md).
- New data [avoids slow NBD servers](../decisions/slow-stripes.md); `leasefs_disk_skipped_bytes_total` counts the skipped space.
- Creates and lookups no longer wait for [all queued unlinks](../decisions/unlinks-of-one-directory.md) of a directory.
- Clusters of hundreds of nodes [pace all requests](../decisions/strict-pacing.md), and no longer collapse at the leader's packet limit. Serial programs are slow meanwhile.
- A dead node [no longer delays](../decisions/faults-of-many-nodes.md) changes to files that it never read, unless the leader dies too.
- `fsck` and the exact quota count read the free log in pages.

## Fixed

- A lookup beside a local exchange, or a rename whose old name is reused, detached mounts on Linux 6.1 and 6.12. A stalled traced rename could fail with `EBUSY`.
- After a node's crash, pause or restart, `mv` and marker files published partial outputs. Recheck the jobs that ran then.
- io_uring and AIO could tear or misplace writes; [unidentifiable ones](../../docs/posix.md#io_uring-and-io_submit) now fail. The position after an append omitted other nodes' saved appends; the fix slows synced appends from many nodes.
- Former lock holders could change files, and a paused or dead node's mappings kept old pages.
- Resizing a mapped file could lose stores, misplace appends, or return before other nodes had the size. Mapped data got a later mtime than its index.
- Disk errors or a full store discarded accepted writes; `close` now [waits](../../docs/consistency.md#retained-writes). Mapped holes passed quotas; loading one can now give `SIGBUS`.
- `--keep-mount` left the directory beneath writable until the store was up.
- Wrong stripes or a concurrent repair could overwrite files.
- A missed fence damaged files, and a fence reclaimed open ones. Fenced nodes now [keep both space and files](../../docs/fencing.md#what-a-fenced-node-keeps); after a reboot, run `fence release`.
- Reads did not update atime, so purges removed files in use. Reads before the upgrade left no trace: suspend purges for one period.
- A 6 s pause or outage failed a node's jobs. It is now [fenced only when needed](../../docs/consistency.md#effects-of-faults), and `status` can show `silent`.
- A replaced replica could receive snapshots without end under load. Scattered deletes stalled the reuse of space.
- A stalled disk or lost NBD connection fenced healthy nodes, a slow store leader kept its role, and `/health` missed disk outages and lagging replicas.
- Working directories, watches and mounts missed another node's rename, and `O_PATH` descriptors its `chown`. Both calls now wait for all nodes. `remount,rw` no longer makes an `ro` node writable.
- A directory's mode was [stale](../bugs/b36-stale-directory-mode.md) after repeated `chmod` calls on another node.
- Reading a marked log up to an earlier size [ended inside a later append](../decisions/unfinished-outputs.md#an-append-after-the-stat).
- A crash just after `close`, or a [slow search for lock holders](../bugs/slow-search-marks-a-synced-log.md), marks fewer complete files.
- Another node's renames [starved](../bugs/starved-dentry-move.md) a directory's rename.
- A node limits its concurrent fence agents, and a mount that is fenced during its start joins again.
