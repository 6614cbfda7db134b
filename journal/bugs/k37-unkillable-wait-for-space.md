# K37: a killed fchmod waited for space without limit

- **Found by** the independent test of known bugs.
- **Symptom.** On a full volume whose fence failed, the process stayed for over 100 s after SIGKILL.
- **Cause.** The call publishes the file's buffer, and a publication cannot be interrupted.
- **Fix.** It first waits for the buffer's blocks, before it has had an effect. So does each transaction that publishes a buffer, such as `unlink` or `setxattr`.
- **Test.** `TestChmodThatWaitsForSpaceCanBeInterrupted`, `TestUnlinkThatWaitsForSpaceCanBeInterrupted`.
- **Open.** Another writer can take those blocks between the wait and the publication, which was never observed. The earlier hangs of 100 s and 216 s remain untraced.
