# A fenced node writes stripe labels into a grown volume

- **Found by:** a reading of the fix for [labels inside a larger backup](new-labels-inside-a-larger-backup.md).
- **How it showed:** the test pauses a node before its labels, fences it, enlarges the stripes and grows the volume. After the resume, a block of the grown volume held `LFSLABEL`.
- **Cause:** the labels were the only write of a member that bypassed its incarnation's `Writer`. The node's attempt to join again switched its name on, although that join was refused.
- **Fix:** `Join` writes the labels, through the new incarnation's `Writer`. A name stays off while its `Writer` is open, and the volume cannot grow before that incarnation's fence.
  A label write whose connection is lost is now also fenced before the member leaves.
- **Test:** `TestFencedNodeWritesNoLabelsIntoAGrownVolume`.
