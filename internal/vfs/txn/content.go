package txn

// KeepContent follows Edit. It declares that the attempt changes neither the size nor the extents of an edited inode.
func (t *Transaction) KeepContent() {
	for _, edit := range t.edits {
		edit.record.KeepContent(edit.previous)
	}
}
