# The power loss tests could damage their own image

- **Found by:** a review of the store's tests, after one run of `TestHistoryIsLinearizableAcrossPowerLoss` had found zeros in a synced file.
- **How it showed:** beside a loop of `unshare --mount sleep 4`, that test failed in 4 of 11 runs, with `EUCLEAN` or with the blocks of one file in another.
- **Cause:** in the tests, not the product. Another test's mount namespace keeps the unmounted file system and its loop device. That device writes its cached
  metadata back later, while a second loop device has the same image mounted.
- **Fix:** after each power loss the tests mount a copy of the image (`harness.MountImageCopy`).
- **Test:** that test and `TestPowerLoss`, with unchanged assertions.
