# A disk file on Btrfs confirmed failed writes

- **Found by** an independent test with device errors under the disk file.
- **Symptom.** Files whose `fsync` had succeeded were damaged after Btrfs was mounted again.
- **Cause.** Btrfs reports the error of such a write through the open file description, once, so a concurrent write could take it.
- **Fix.** Writes through one description run one at a time, except on a block device, ext4, XFS and tmpfs. A description for each write would not carry the lock that proves a writer's end.
- **Test.** `TestDiskFileOnBtrfsConfirmsNoFailedWrite`. It mounts the image again, because reads of the aborted file system can fail for stored data.
- **Cost.** No overlapping disk writes on Btrfs, overlayfs, FUSE and NFS. That was not measured.
