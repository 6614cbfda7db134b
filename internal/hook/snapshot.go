package hook

// Pause points in the creation, deletion and restore of a snapshot.
const (
	BeforeSnapshotCopy       Name = "before-snapshot-copy"
	AfterSnapshotCopy        Name = "after-snapshot-copy"
	BeforeSnapshotCompletion Name = "before-snapshot-completion"
	AfterSnapshotDeletion    Name = "after-snapshot-deletion"
	// AfterSnapshotHolds and BeforeSnapshotSegments are at each transaction that writes or deletes such keys.
	AfterSnapshotHolds     Name = "after-snapshot-holds"
	BeforeSnapshotSegments Name = "before-snapshot-segments"

	AfterRestoreDeletion    Name = "after-restore-deletion"
	AfterRestoreCopy        Name = "after-restore-copy"
	BeforeRestoreCompletion Name = "before-restore-completion"
)
