# T3: the check of P5 exempted most writes and all locks

- **Found by** an independent review of the checks against the promises.
- **Symptom.** An advisory lock, a write or a truncation could succeed without a quorum, and a cache could answer for 3 s.
- **Cause.** Whole workloads were exempt, because some of their calls need no store.
- **Fix.** The bound is 2 s for a node's outage. It is 2.5 s for the store's, whose leader can answer for a further lease. A `close` or `fsync` is exempt only
  if it may have nothing to publish. The recorded `Close` is such a call: a `close` after a write is part of that `Write` or a `Commit`.
- **Test.** `TestCheckQuorum`.
