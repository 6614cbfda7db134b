# An output whose last write a quota had refused stayed readable

- **Found by:** a tester (a model); W100. `PROGRAM > out && touch done` handed it on.
- **Cause:** only a later write with other data raised the mark from that of an update.
- **Fix:** the writer's close raises it too. That also covers equal buffers, and a descriptor that a second program continues.
- **Test:** `TestLastWriteThatAQuotaRefusesFailsReaders`, and six cases of `TestOnlyTheWriterFinishesItsFile`. Its case "stopped at a quota" and the history checker had required the readable file, with the same calls as the expected failure. Both now follow that.
- **Cost:** a program that handles `EDQUOT` and closes its cut output needs an accept to read it. It sends what a program that ignores the error sends.
- **Remains:** the three exceptions that the mark at the first `EDQUOT` had [broken](../decisions/failed-changes.md#what-failed): a holder of an `fcntl` lock (LevelDB), a synced log (Redis), and an append that has added nothing to a saved file.
