package writeowner

// ListWriters returns the process id, or 0, of each owner that has written through h since its last Flush.
func (w *Table[H]) ListWriters(h H) map[uint64]uint32 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	processes := map[uint64]uint32{}
	for owner, writer := range w.writers[h] {
		processes[owner] = writer.processID
	}
	return processes
}
