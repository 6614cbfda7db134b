# L306: a disk that returned as a new block device was never opened

- **Found by** a model tester, with iSCSI and NVMe targets in QEMU.
- **Symptom.** `close` blocked and reads failed until a restart, which lost the retained writes.
- **Cause.** Every descriptor was reopened from the first one, and the sysfs directory was fixed.
- **Fix.** Once its device is gone, a node opens the configured path again, and requires the same WWID and volume. `dup3` puts the new description behind the old descriptor.
  A Writer claims the new device, and under a reservation treats it as an added path before any write, because a later process of the host may have left a key there.
  A read of a removed device is no longer taken for one beyond the end, which is not retried.
- **Limits.** The path must be a stable link, and the disk needs a WWID. The fence identity keeps naming the first device, so after a later crash the node's areas stay until `fence release`.
- **Tests.** internal/fence/returned_disk_test.go, in a guest.
