# A handled signal left a gap in a delivered output

- **Found by** two model testers.
- **Symptom:** during a loss of the quorum or a disk outage, `SIGCHLD` failed a `write` with `EINTR`. stdio dropped its buffer, and `mv` delivered the file.
- **Cause:** every request was interrupted after a delay, and `Handle.Write` noted nothing for that error.
- **Fix:** only a fatal signal ends a write, and any other `EINTR` [marks the file](../decisions/failed-changes.md).
- **Test:** `TestHandledSignalDoesNotEndAWriteWithoutAQuorum`.
- **Cost:** signal handlers wait for the write, as on ext4.
