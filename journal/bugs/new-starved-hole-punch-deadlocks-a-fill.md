# A hole punch whose caller lacked a CPU deadlocked with a fill

- **Found by:** an independent test of hole punches.
- **How it showed:** the caller got no CPU for over 5 s after the reply, and another node wrote to the range. A load from a mapping then gave `SIGBUS` after 60 to 90 s.
- **Cause:** the release ended at its timeout, so the [fill waited](new-release-overtakes-hole-punch.md) for the `fallocate`, which then waited for the fill's page.
- **Fix:** the timeout is for a deadlock, so it does not expire while the caller is runnable and has used at most 20 ms of CPU time since. The node extends the recall meanwhile.
  That evidence only prolongs a wait. Without it the release ends as before, and fills wait for proof.
- **Cost:** other nodes' calls on the file wait for as long as that caller gets no CPU.
- **Result:** with a `SCHED_IDLE` caller beside 16 busy processes for 12 s, the write took 13 s and the load returned its data in 3 of 3 runs. Before, the write took 5 s, and the load gave `SIGBUS` after 60 s in the one run.
- **Tests:** `TestReleaseWaitsForAStarvedHolePunch`, on a simulated kernel, failed before. `TestWatchStarvation` covers the evidence.
- **What remains:** [a fence, and a caller in another PID namespace](open-fill-deadlocks-after-hole-punch.md).
