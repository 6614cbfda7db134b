# K8: hosts that a fence cannot tell apart (open)

- **Found by** a review of the documents and the code.
- **Fixed for NBD only.** An export of another node name, and an agent that lists other servers, are refused (`TestFenceThatMissesTheDiskIsRefused`).
- **Still open.** Clones with one name, firmware UUID and no distinct MAC address pass for a reboot; any stored ID would be cloned with them
  (`TestKnownBugIndistinguishableCloneUndoesFence`, against a fake SCSI disk, expected to fail).
- **Also open, each with an expected-failure test** in `internal/fence/known_limits_test.go`. No fix was built:
  - A path under another host's name: the disk sees that host, and a paused node runs no code that could notice.
  - Swapped plugs: the agent's answers are the same as with correct plugs. Only switching a node off shows the difference, which `fence check` does.
  - Device options that are named like credentials or paths: comparing them would store a digest of secrets, and refuse hosts whose paths rightly differ.
  - A second fencer during a preemption's drain: NVMe has no command that waits for another host's preemption.

A fence that misses or has not drained now [damages no file](../decisions/retention-after-a-fence.md). Its tests are strict, in `internal/fence/missed_fence_test.go`.
