# A lock holder's slow exit gets other users of its file killed

- **Found by:** a model tester of client processes.
- **How it showed:** a fence killed a job with 8 GiB of memory and a shared lock, and also another user's job that only mapped the file and had an unrelated file open with `O_RDWR`.
- **Cause:** the node waited 0.5 s for the release of the locked description before it killed possible holders. The kernel frees a process's memory before it closes its files.
- **Fix:** the 0.5 s start once all killed processes have exited, or after 10 s, because a frozen process never exits.
- **Test:** `TestSlowExitOfAHolderKillsNoOtherMapper`, in which a tracer delays the exit by 2 s.
- **Cost:** if a possible holder exists, changes on the mount fail until the killed processes have exited, for at most 10.5 s in place of 0.5 s.
