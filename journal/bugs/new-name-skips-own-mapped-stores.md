# A rename or link did not publish the mapped stores of its own node

- **Found by:** an independent test of pipelines in plain use.
- **How it showed:** a program filled a file through a shared mapping, and renamed it, linked it or renamed its directory without `msync`. After the node's crash
  or fence, other nodes read zeros under the final name. 0.4.0 has it too.
- **Cause:** the call published only the node's buffer. The kernel writes no page back for a rename or link, and the node's own lock needed no recall.
- **Fix:** if the file may have dirty pages, the node first releases its lock, as for another node's rename. That writes the pages back and publishes them, or marks the file,
  which fails the call. A long writeback continues in `Reserve`, without the kernel's locks of the directories.
- **Cost:** the mapping faults its pages in again. A file without mapped pages takes no further step.
- **Test:** `TestNewNamePublishesTheStoresOfItsOwnNode`, `TestRenameFailsIfTheWritebackOfItsStoresFails`, `TestRenameLeavesASlowWritebackToItsReservation`.
