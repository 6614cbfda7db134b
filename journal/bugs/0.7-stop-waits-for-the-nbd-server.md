# E332: an idle node did not stop while its NBD server was down

- **Found by** a model tester of the lifecycle.
- **Cause.** A leave waits for each disk write, and the periodic probe had no reply and no timeout.
- **Fix.** The node gives up its leave after 12 s, and exits with 1. It is then fenced like a crashed one, which ends that write. A publication still has no timeout.
- **Not built.** A clean leave beside the pending write. That may be a stamp or a member slot, which must not land after the leave.
- **Test.** `TestIdleNodeStopsWithoutItsNBDServer`. In place of a sleep of 15 s, it requires a pending write, the exit with the error that names the timeout, and a new mount.
