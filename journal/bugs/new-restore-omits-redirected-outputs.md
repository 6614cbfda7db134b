# After a restore, `lost-writes` omitted the emptied output of `job > existing`

- **Found by:** independent test of snapshots beside running jobs. It was a regression of the fix in `new-closed-empty-file-marked.md`.
- **How it showed:** a snapshot before the job's first write restored an empty file without a mark. So it did for `job > new` in the first 0.6 s.
- **Cause:** the FLUSH of the shell's `dup2` and `close` ended the exclusive lock. The `v` key came only with a maintenance pass, and never for an existing file:
  the mount does not negotiate `ATOMIC_O_TRUNC`, so `O_TRUNC` arrives after the OPEN, as a SETATTR without a handle.
- **Fix:** such a FLUSH keeps the lock. A truncation to 0 without a handle counts for the handles that its thread has opened. If the lock ends, by a recall or
  an idle timeout, while a handle has emptied the file and not yet changed it, the same commit writes the key. A maintenance pass deletes the key if the handle then takes an advisory lock.
- **Test:** `TestRestoreMarksRedirectedOutputsBeforeTheirFirstWrite`.
- **Cost:** one commit deletes that key. Create, write, close and rename take no further commit. As in 0.4.0, a restore marks an emptied lock file while its node has the exclusive lock.
