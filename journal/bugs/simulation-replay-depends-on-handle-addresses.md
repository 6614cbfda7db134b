# A seed of the simulation did not replay

- **Found by:** a full test run, in which seed 234 of `TestSeedsReplay` diverged.
- **Cause:** since the fix of unlocks, each one iterates over the written handles. They were in a map by pointer, whose order depends on addresses once it has over eight entries.
  That seed had two outcomes in 30 runs, and traces of their statements first differed in this loop.
- **Fix:** they are listed in the order of their first writes.
- **Test:** `TestSeedsReplay`. It shows the bug only rarely: on a later commit without the fix, 1,500 seeds replayed.
