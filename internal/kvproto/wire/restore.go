package wire

// RestoreKey is the key that a restore from a backup writes, so its revision is that of the last restore.
const RestoreKey = "store/restored"

// CopyKey is the key that the replicas write before they serve, if each has started from a copied or outdated directory.
const CopyKey = "store/copied"
