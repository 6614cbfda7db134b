# `format --force` erased the volume before the disk rejected its write

- **Found by** a model tester, once, on a host without a reservation key.
- **Symptom.** The command failed, and the old volume was gone.
- **Cause.** Its first write to the disk followed the deletion of the store's keys.
- **Fix.** It first rewrites one block of each stripe with its content.
- **Test.** `TestFormatThatTheDiskRejectsKeepsTheVolume`.
- **Rejected.** Writing the superblock first destroys the volume if the store then refuses, as after a concurrent join.
