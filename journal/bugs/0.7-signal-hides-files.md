# A signal during a quorum loss made existing files look absent

- **Found by:** a model that ran pipelines on 0.6.0.
- **How it showed:** two replicas paused for 8 s while a background child exited. `[ -e table.tsv ] || echo header > table.tsv` erased 1,000 synced rows, and R and Python listed 0 of 40 files, all with status 0.
- **Cause:** after 3 s without a quorum, any signal ended any request with `EINTR`. The kernel restarts no call that a FUSE server has ended, even with `SA_RESTART`, and no program expects that from `stat`.
- **Fix:** the rule for writes now covers each request that only looks, and `OPEN`: only a fatal signal ends it (`needsFatalSignal`). A change of a name still gives `EINTR` without an effect, which no program takes for success.
- **Test:** `TestHandledSignalHidesNoFileWithoutAQuorum`.
- **Cost:** a program that handles `SIGINT`, such as Python, cannot be interrupted in such a call until the quorum returns. `SIGKILL` and an unhandled `SIGTERM` still end it.
