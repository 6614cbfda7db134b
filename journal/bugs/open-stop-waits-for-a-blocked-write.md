# A blocked write delays a stop's publication of all other writes (open)

- **Found by:** independent test of the clean stop.
- **How it showed:** one `write` waited for a paused node's lock. Its node got SIGTERM, and SIGKILL 3 s later. Of 20 unrelated logs with buffered writes, 0 were saved in 3 runs, and all were marked.
  Without the pause, 20 were saved, and 0.4.0 saved 20 in both runs. No synced write was lost.
- **Cause:** `stopNode` waits up to 10 s in `RefuseChanges` for the running changes, and only then calls `PublishAll`. The publication of writes that are 5 s old continues meanwhile.
- **Not tried:** publishing the existing buffers during that wait. Their locks must stay until `MarkOpenOutputs` has run.
- **Test:** `TestStopPublishesWritesBesideABlockedWrite`, expected to fail.
- **Unexplained:** with about 4,000 shared logs, a third node of c3a5447 returned `EIO` after such a stop in 2 of 8 runs, whose logs were not kept. e794221 did in 0 of 8.
