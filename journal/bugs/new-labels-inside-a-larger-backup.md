# Stripe labels destroy the data of a backup in which the volume was larger

- **Found by:** independent test of upgrades and restores. It is a regression of [B27](b27-swapped-stripes.md).
- **How it showed:** a striped volume was grown under 0.4. A backup from before the grow was restored and mounted, and then a later one. 56 of its 100 files gave `EIO`.
- **Cause:** the mount put the label row after the restored record's end, inside the later backup's data. That overwrote a block of each stripe, and shifted all later offsets.
- **Fix:** a member labels only if no larger record can exist: the store was never recovered and the volume was created with stamps, or the disk has no room for another area.
  Otherwise it leaves the layout of 0.4 and logs the cause, and `grow` accepts the unlabeled disk. A member without labels reports the volume's size as its disk size,
  so the volume cannot grow beside it, and it cannot join a volume that has grown. Headless members now report their disk size too.
- **Rejected:** labels in the last row of the stripes, because a later backup can end in that row. A refusal of the mount, because the volume is intact.
- **Test:** `TestLabelsPreserveBlocksOfALargerBackup`. The original script finds 0 of 100 files unreadable.
- **Changed test:** `TestUnlabeledStripesAreLabeledAndGrow` grows both while the labeling node is mounted and after it has unmounted.
- **Related:** [a fenced node's labels](new-fenced-node-labels-a-grown-volume.md).
- **Cost:** such a volume has no check for exchanged stripes until it has labels, and grows only without members. If its areas are no larger than a row, it never gets labels.
  `grow` waits 5 s before it refuses a size that an NBD node cannot reach.
