# T4: a probe that failed counted as not injected

- **Found by** an independent review of the checks against the promises.
- **Symptom.** The probes of P4, of corruption and of a full volume could fail with any error, and the run passed.
- **Cause.** `tolerateOverlap` assumed another fault without looking for one.
- **Fix.** It reads the record of faults, and requires one that may fail calls on a node of the probe. A setup that times out needs a fault of any node or replica, or a slow disk or watch.
- **Test.** `TestErrorOfAProbeNeedsAnOverlappingFault`.
