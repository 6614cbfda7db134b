# A blocked write delayed a stop's publication of all other writes

- **Found by:** independent test of the clean stop.
- **How it showed:** one `write` waited for a paused node's lock. Its node got SIGTERM, and SIGKILL 3 s later. Of 20 unrelated logs with buffered writes, 0 were saved in 3 runs, and all were marked.
  Without the pause, 20 were saved, and 0.4.0 saved 20 in both runs. No synced write was lost.
- **Cause:** `stopNode` waits up to 10 s in `RefuseChanges` for the running changes, and only then calls `PublishAll`. Only the publication by age continued meanwhile.
- **Fix:** `stopNode` first calls `StartEarlyPublication`, so that `maintainInodes`, which runs every 500 ms, publishes buffers of any age until `PublishAll`. The original script saved 20 of 20 logs in 3 runs.
- **Limit:** the locks stay until `MarkOpenOutputs` has run. So a SIGKILL during the wait still marks those files, as any crash does, although they have their data.
- **Test:** `TestStopPublishesWritesBesideABlockedWrite`, in virtual time. It does not cover the call in `stopNode`: on a real mount, only a time limit could tell the fix from the publication by age.
- **Unexplained:** with about 4,000 shared logs, a third node of c3a5447 returned `EIO` after such a stop in 2 of 8 runs, whose logs were not kept. e794221 did in 0 of 8.
