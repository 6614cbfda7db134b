# A reused descriptor left the kernel with an old size or owner

- **Found by:** independent test of reused descriptors. It needs no fault, and 0.4.0 has it too.
- **How it showed:** while a file's last opener redirected its descriptor in a loop, another node truncated the file or changed its owner.
  `FIONREAD` then gave the old size in 4 of 2,981 rounds, and the kernel kept the old owner in 95 of 5,788.
- **Cause:** `findInodePath` returned the path of a program's descriptor. That led to another file during the refresh, and to the right one again at the check after it.
- **Fix:** `findInodePath` returns only descriptors of the node. `reopenPath` opens the program's with `O_PATH`, and then checks device and inode.
- **Cost:** an `open`, a `statx` and a `close` for each search and each `lseek` that asks for the size. They send no request. The time was not measured.
- **Test:** `TestReusedDescriptorDoesNotHideARemoteChange` failed 5 of 5 runs before the fix.
- **Leads,** from an independent reading: a cancelled refresh closes the descriptor while its stat still runs, so `PrepareRefreshReply` can skip the size limit. The descriptor could stay open until the stat returns.
  The node also holds a descriptor of its own mount more often, so `fuser -km` is likelier to kill it.
