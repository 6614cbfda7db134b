# The first permission check after `setfacl` used the old mode

- **Found by:** a model that tested 0.6.0 (names 6). 0.5.0 has it too.
- **How it showed:** the file was open for reading. An open through `/proc/self/fd` was granted or refused by the previous mode.
- **Cause:** the node makes the kernel ignore a GETATTR reply to protect the size, and so also its mode. `UpdateKernelCopy` repaired the mode only after a write or seek of a program.
- **Fix:** that condition is deleted. Each open file whose permissions have changed gets the update.
- **Test:** `TestChecksWithoutALookup`.
- **Cost:** one more `stat` by the node, at the first GETATTR after such a change.
