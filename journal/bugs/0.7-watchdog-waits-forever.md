# A write on a dead node's mount never returned (E310, E311)

- **Found by:** model testers of operations and of regressions.
- **How it showed:** after all nodes were killed, or after `migrate` or a restore of the store, a job's `write` or last `close` hung beside a healthy store.
- **Causes:** the watchdog fails such a call only after its file's mark. It waited for a coordinator although no member was left to become one, and it retried permanent errors with one client.
- **Fix:** while no member renews its lease, the watchdog ends those leases by the members' own rules: after `--fence-grace`, or at once for an exited process with the file fence. The next join applies the mark.
  It connects again after a restore. `migrate` records its target in the retired store, and the watchdog marks the file there.
- **Rejected:** failing the write without a mark after `migrate`, which lets `mv` publish a partial file. Ending the leases after 5 s, which would cost a paused node its unsaved writes for a file that it never used.
- **Remaining:** the wait for the grace (E310). A target that the watchdog's certificate cannot reach is like any unreachable store.
- **Tests:** `test/knownissues/watchdog_test.go`. Only the find's script covers the restore.
- **Cost:** none while a node lives.
