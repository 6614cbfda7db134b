# After `rbd rename`, no fence succeeded

- **Found by** a model tester of the connectors, with Ceph in QEMU.
- **Cause.** The fence named the image as sysfs does, and the kernel never updates those names.
- **Fix.** `rbd info` selects the image by its ID, and returns the name for the next mapping. After a failure, the pool's ID is looked up in the OSD map.
- **Cost.** One more call of `rbd` in each join.
- **Test.** `TestRenamedPoolAndImageAreFoundByTheirIDs`, with a mock. The rename of an image also passed on Ceph 16; that of a pool was not run there.
