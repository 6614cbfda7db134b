# K8: hosts that a fence cannot tell apart (open)

- **Found by** a review of the documents and the code.
- **Fixed for NBD only.** An export of another node name, and an agent that lists other servers, are refused (`TestFenceThatMissesTheDiskIsRefused`).
- **Still open.** Clones with one name, firmware UUID and no distinct MAC address pass for a reboot; any stored ID would be cloned with them
  (`TestKnownBugIndistinguishableCloneUndoesFence`, against a fake SCSI disk, expected to fail). No fix was tried, and no test exists, for a path that is added under another host's name,
  swapped plugs of another agent, device options that are named like credentials, and a second NVMe fencer on an array that does not make it wait.
