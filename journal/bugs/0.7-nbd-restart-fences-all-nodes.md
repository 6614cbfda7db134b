# L300, L301: a restart of the NBD server, or one refused connection, ended the incarnation

- **Found by** model testers, on 48 machines and by a comparison with connect(2).
- **Symptom.** Unsynced writes were lost, outputs were marked and lock holders were killed.
- **Cause.** The server forgot its sessions and switches, and the client ended its session at `ECONNREFUSED`.
- **Fix.** The client keeps trying, and [regains its access](../decisions/nbd-restart.md) if it is still a member.
- **Tests.** test/fencing/nbd_restart_test.go, `TestOutputSurvivesARefusedNBDConnection`, `TestMembershipIsNotConfirmedOnceAFenceCanStart`.
  `TestMountsRecoverFromCrashOfServer` waited for two rejoins, and now requires writes without one.
  `TestWriteWithoutReplyWaitsForFence` now ends its session by a refusal, and `TestWriteWithoutReplyWaitsForItsServer` has its former trigger.
