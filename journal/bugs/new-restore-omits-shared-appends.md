# After a restore, `lost-writes` omitted an open log that several nodes append to

- **Found by:** reading the code, for `new-restore-omits-shared-outputs.md`.
- **How it showed:** for up to 1 s after its open, a descriptor with a published shared append had no key that a restore turns into a mark.
- **Cause:** shared appends take no exclusive lock, whose release writes the `v` key. A sync deletes their `w` key, and only a maintenance pass wrote the `v` key.
- **Fix:** the `v` key precedes a handle's first shared append, usually in the commit of the `w` key, and stays until RELEASE. It also precedes a truncation in shared append mode.
- **Test:** `TestSharedChangeHasTheOpenWriterKeyUntilClose`.
- **Cost:** one more commit after the last close of a shared log on a node. These logs can now meet `open-restore-marks-closed-output.md` also after a short open.
