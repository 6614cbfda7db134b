# K12: a rolled-back directory votes after its copy ran elsewhere

- **Found by:** the documented assumptions, and an independent test of operations.
- **How it showed:** the first runtime directory still confirmed the old log. The replica voted, and a saved file was lost.
- **Cause:** only the local high-water mark judged a directory.
- **Fix:** each recovery raises the member's epoch, and every other voter stores it before its probe reply. Peers reject messages of a lower epoch.
  The outdated replica learns that from `runPeerChecker`, and recovers.
- **Still open:** a resumed memory image. It has the epoch and the mark of its run, and a lagging voter cannot tell it from a pause, so that majority
  has no evidence of the write. `TestWriteSurvivesTheResumeOfAMachineImage` shows it as an expected failure. A start with `--trust-data` raises no
  epoch.
- **Test:** `TestDirectoryIsRejectedAfterItsCopyHasRun`.
- **Cost:** A recovery takes a second round of probes, and a synced write on each replica.

The resumed image is now [an assumption](../decisions/rolled-back-replicas.md), with two strict tests.
