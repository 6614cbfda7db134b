# `umount` gives EBUSY right after the mount

- **Found by:** the independent test of unlocks and unmounts.
- **How it showed:** a `umount` as soon as the mount answers failed in 13 of 15 runs, and in 9 of 15 with 0.4.0. A retry succeeded.
- **Cause:** `Serve` runs `probeRing` while the mount already answers, and the probe opened a file on it.
- **Fix:** the probe uses a detached clone of the mount, which `Serve` makes before it answers any request. None of 300 unmounts failed, after 27 of 50.
- **Still open:** a node that is not root cannot clone the mount, nor can any node an unbindable one. It probes the mount itself. The log line `serving` follows the probe, unless that takes over 2 s.
  `TestUnmountSucceedsDuringTheRingProbeOfAnUnclonableMount` simulates the failed clone, and is expected to fail.
- **Test:** `TestUnmountSucceedsDuringTheRingProbe`.
