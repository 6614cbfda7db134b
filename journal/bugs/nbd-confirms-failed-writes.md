# The NBD server confirmed writes that its disk had failed

- **Found by** an independent test with disk errors under the server.
- **Symptom.** With several writers on one node, files whose `fsync` had succeeded gave EIO after a restart of the server.
- **Cause.** nbdkit's threads share one open file description, for which Linux reports a writeback error once. One thread's `fdatasync` consumed the error of another's write.
- **Fix.** One thread for each connection. Each nbdkit process has its own description.
- **Test.** `TestNBDServerConfirmsNoFailedWrite`.
- **Cost.** A node's requests to one server no longer overlapped, until each write got [its own description](../decisions/nbd-server.md).
