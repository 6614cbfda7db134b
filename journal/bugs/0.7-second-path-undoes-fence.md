# A mount through a second path let a dead node's write destroy saved files

- **Found by** a model tester of block devices, with Linux's iSCSI and NVMe targets.
- **Symptom.** A host had two block devices for one disk. The node's path stalled with a write pending, the node was killed, and a mount through the other path joined.
  When the first path returned, 7 files that another node had saved were unreadable.
- **Cause.** A Writer claims one block device, but a registration covers every path of the initiator. The successor also took its own claim for proof that the old process could not write, and released its areas.
- **Fix.** Before it registers, a node checks that no other device with the disk's WWID and one of its initiator names is claimed. A multipath device stands for its paths.
  The identity records the claimed device with its `diskseq`, and only a successor with the same one releases the areas. That also holds for the agent method.
- **Tests.** `TestGuestSecondPathCannotUndoAFence`, `TestAliasesHaveTheSameWWIDAndInitiator`, `TestSuccessorOnAnotherBlockDeviceKeepsTheAreas`. The tester's script passes on SCSI. NVMe was not run: it needs Linux 6.13.
- **Cost.** One pass over `/sys/block` for each attach. After a crash, a restart through another device, or from 0.6.0, leaves the areas to `fence release`. A container needs the nodes of all such devices.
- **Rejected.** Refusing any disk with a twin would also refuse a host whose second path is idle. Claiming all twins misses a path that is added later, so the newcomer must check anyway.
