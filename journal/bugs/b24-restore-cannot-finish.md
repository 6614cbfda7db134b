# B24: a restore deleted all files and could not finish

- **Found by** the independent tests of backup and of the operator's commands.
- **Symptom.** Large extended attributes hung the restore and `fsck`. A damaged directory time failed every restore after its deletion. A snapshot without one segment could not be mounted.
- **Cause.** A page of 2,048 inodes exceeded the limit for a response, and the read was retried without end. Directory times were first decoded during the copy. The reader required all segments.
- **Fix.** Pages have at most 1,024 keys, shrink after a large one, and are read again with 32 keys after 3 s. The limit alone was not enough: on a loaded machine, 135 MB outlasted every attempt. `create` decodes every record. A restore decodes all extents before it deletes, copies undecodable times for its repair, and is complete before that repair, which can fail on a full volume. A mount counts the remaining records to find the classes that may be incomplete, and fails the scans that touch a gap in them.
- **Test.** `TestScanOfTheLargestInodesCompletes`, `TestDamagedSnapshots`.
- **Cost and limits.** A restore reads the segments once more. In a damaged snapshot, a directory whose times are lost shows those of its inode.
