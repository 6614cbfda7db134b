package sqlitewal

// GetCommitOffset returns the argument for SetCommitOffset in another process.
func (d *CommitDetector) GetCommitOffset() uint64 { return d.commitOffset.Load() }

// SetCommitOffset precedes the first write.
func (d *CommitDetector) SetCommitOffset(offset uint64) { d.commitOffset.Store(offset) }
