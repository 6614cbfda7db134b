package lockholder

// FakeKill makes IsKilled report thread, for tests that have no process and no connection. It replaces Attach.
func (k *Killer) FakeKill(thread uint32) {
	k.killedThreads = map[uint32]bool{thread: true}
	k.hasRefusals.Store(true)
}
