# The node's permission checks granted more than the kernel's

- **Found by:** models that tested 0.6.0 (clients 3; leads 2, 3, 18).
- **How it showed:** only when another node changed a name during the call.
  - uid 0 without capabilities opened another user's file of mode 0600, and replaced a file in a sticky directory.
  - An `open(O_CREAT|O_TRUNC)` that `fs.protected_regular` or `O_NOATIME` refused had already emptied the file.
- **Cause:** the checks were spread over three files, and took uid 0 for every capability. `createOrOpen` left two checks to the kernel, which makes them after the reply, and so after the truncation.
- **Fix:** `fusefs/permission` has every check once, named after the kernel's function. A capability counts only if `/proc` shows it, for a thread whose file system uid is the request's.
  If the two differ, the kernel has lent the thread other credentials, as overlayfs does. A request of uid 0 is then privileged, and any other has no capability.
- **Siblings:** without capabilities, root kept a setuid bit through `fallocate`, listed `trusted.` attributes, also in snapshots, and skipped `fs.protected_hardlinks` in a race.
  `CAP_DAC_READ_SEARCH` did not count for a racing read-only open.
- **Tests:** `TestChecksMatchALocalFileSystem` compares 3,200 seeded calls with the local file system, and in a guest with each `fs.protected_regular` and `fs.protected_hardlinks`.
  `TestRacingCreateChecksEverythingBeforeItTruncates` and `TestRacingRenameNeedsACapabilityToReplaceAStickyFile` force the races. `TestChecksWithoutALookup` has the siblings.
- **Cost:** two or three reads of `/proc` when root changes another user's file, makes a link or calls `fallocate`. Creates, reads and writes have none.
- **Not fixed:** a security module that refuses an open after the node's reply, such as Landlock's truncation right. FUSE truncates inside `OPEN`, so this is by reading the same on every FUSE file system with `atomic_o_trunc`.
