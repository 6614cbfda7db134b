# `umount` gives EBUSY right after the mount (open)

- **Found by:** the independent test of unlocks and unmounts.
- **How it shows:** a `umount` as soon as the mount answers fails in 13 of 15 runs, and in 9 of 15 with 0.4.0. After 0.1 s, it failed in none of 360. A retry succeeds.
- **Cause:** `Serve` runs `probeRing` while the mount already answers, and the probe opens a file on it.
- **Fix:** none was tried. The probe could use a detached clone of the mount. The log line `serving` follows the probe, unless that takes over 2 s.
- **Test:** `TestUnmountSucceedsDuringTheRingProbe`, expected to fail.
