# B27: swapped NBD stripes were mounted and overwritten

- **Found by** the independent test of deployment.
- **Symptom.** After two servers had exchanged their `--disk`, a mount confirmed writes and damaged earlier files. A blank or foreign stripe, or another stripe count, passed too.
- **Cause.** Only stripe 0 had an identity, the superblock.
- **Fix.** Each stripe has a label, which every read of the superblock checks. Stripes after the fourth have no reserved block, so the labels take
  the first row after the volume's end, and offsets skip that row. The first mount labels an older volume without moving data; `grow` refuses until then.
  The export name changed, so that older programs cannot connect to a striped disk.
- **Tests.** `TestWrongStripesAreRefused`, `TestUnlabeledStripesAreLabeledAndGrow`.
- **A bug of the fix.** An independent test showed that a node which had reconnected to enlarged, unlabeled stripes did not skip a label row that another node added later, and overwrote
  saved files. Such a disk now keeps its size at a reconnect (`TestReconnectDoesNotReachAFutureLabelRow`).
- **A second bug of the fix:** [labels inside a larger backup](new-labels-inside-a-larger-backup.md).
- **Cost.** 256 KiB of each stripe. Servers and nodes of a striped disk must be upgraded together.
- **Limit.** The first mount of an older volume trusts the order that it finds. One that fills its last row stays unlabeled until its stripes are enlarged.
