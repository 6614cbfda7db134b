# E333: a stalled fencer failed the mount of a crashed host

- **Found by** a model tester, with an iSCSI target in QEMU.
- **Cause.** A successor waits for each pending fence of its identity, and a fencer renewed that key for as long as its command hung.
- **Fix.** It stops once the victim's fence is recorded, unless it uses an agent. A late preemption names the old key, and cannot cut off the successor.
- **Test.** `TestStalledFencerDoesNotBlockTheSuccessorOfAFencedNode`.
