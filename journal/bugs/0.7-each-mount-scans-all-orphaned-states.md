# Each mount scanned every state that a killed node had left on its machine

- **Found by:** tests on a starved host, whose nodes took 20 to 30 s from their join until they served.
- **Cause:** a state with locks or unmarked files stays until a mount of its mount point or volume. Every other mount read all its slots again. Earlier tests had left 500 states with 611,000 slots,
  whose scan took 1.3 s. That this scan was the whole delay is not shown.
- **Fix:** once its lost updates are saved, a state of over 1,024 slots is read only for its own mount point or volume.
- **Cost:** such a state without any file stays until then too, if its watchdog was killed just before removing it.
- **Test:** `TestLargeOrphanIsScannedOnlyForItsMountPointOrVolume`.
