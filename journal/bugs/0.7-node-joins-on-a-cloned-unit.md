# A node joined on a clone of the logical unit

- **Found by** a model tester of block devices.
- **Symptom.** The node was healthy. Its synced files gave `EIO` elsewhere, and it recorded the fence of a node that could still write.
- **Cause.** Only the superblock's UUID identified the disk, and a fence accepted a key that the disk never had.
- **Fix.** The identities of the reservation and agent methods have the WWID, which a join and a fence compare. Under reservations, a join also requires that the disk lists a running member's key.
  That covers a clone with the same WWID or none, and members of 0.6.0.
- **Tests.** `TestNodeOnAClonedUnitNeitherJoinsNorFences`, `TestCloneWithoutAWWIDLacksTheKeyOfALivePeer`, `TestGuestPeerOnAnotherUnitIsRefused`.
- **Cost.** One more command for each join. If a volume moves to another unit while the store lists members, those need `fence --force`.
- **Limits.** Only WWIDs of one type among `naa`, `eui` and `uuid` are compared, because a hypervisor can derive the others from the slot. The first node may mount any copy: the store
  does not record the WWID, which would forbid moving a volume.
- **Wrong at first.** A rejoin compared the keys too. After a loss of the reservation, one member with a stalled path would then have blocked all others;
  see `TestPeerThatHasNotNoticedALostReservationDoesNotBlockARejoin`. It still blocks a new mount.
