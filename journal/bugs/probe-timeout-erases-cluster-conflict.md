# A probe's timeout erases a conflict of cluster IDs

- **Found by:** a rare failure of `TestEndpointsOfTwoClustersAreRefused` in CI.
- **How it showed:** with endpoints of two clusters, `Connect` reported only `DeadlineExceeded`. If one endpoint's probe timed out and the other's did not,
  `Connect` and `FindLeader` even succeeded with the cluster that had answered last.
- **Cause:** both repeat their probes until a deadline, and judged only the latest answers. The deadline interrupts the last probes.
- **Fix:** an endpoint keeps its last reported cluster ID until the choice is made, and probes that end at the deadline do not replace the earlier error.
- **Test:** `TestProbeTimeoutKeepsEarlierAnswers`.
- **Cost:** none.
