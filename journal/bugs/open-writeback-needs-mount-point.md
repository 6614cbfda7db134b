# Mapped stores pass a quota if the node cannot open its mount point (open)

- **Found by** the independent test of [the writeback for quotas](new-quota-drops-pinned-pages.md), which caused it. 0.4.0 had no bound at all, and the drop before that fix lost data.
- **Symptom.** 112 to 120 MiB under a limit of 20 MiB, after `umount -l`, a rename of the mount point's parent, or a mount on top of it. The node logs a warning. No data is lost.
- **Cause.** `StartWriteback` opens the mount point by its path. After a failure the credit is renewed anyway.
- **Fix.** None was built. A descriptor that the node keeps would make `umount` fail. Refusing fills would give SIGBUS to owners within their limits. An open through the caller's
  descriptor in `/proc` would cover the programs that keep one, but sends an OPEN and a FLUSH for the mapped file while its fills are paused.
- **Test.** `TestByteLimitBoundsMappedStoresBeneathAnotherMount` is expected to fail.
- **Since 0.6.0:** [this decision](../decisions/reserved-holes.md) replaces what is open above.
