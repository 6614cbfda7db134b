package wire

// RestoreKey is the key that a restore from a backup writes, so its revision is that of the last restore.
const RestoreKey = "store/restored"
