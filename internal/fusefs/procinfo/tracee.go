package procinfo

// ReadTracerProcess returns the process that traces thread, or 0.
func (r *Reader) ReadTracerProcess(thread uint32) uint32 {
	if tracer, _ := r.readField(thread, "status", "TracerPid", "%d"); tracer != 0 {
		return r.ReadProcessID(uint32(tracer))
	}
	return 0
}

// IsZombie reports whether thread has exited, and has not been reaped.
func (r *Reader) IsZombie(thread uint32) bool { return r.readSchedulingState(thread).state == 'Z' }

// HasFatalSignal reports whether thread would end its process if it left its tracer.
func (r *Reader) HasFatalSignal(thread uint32) bool {
	status, _ := r.readThreadFile(thread, "status")
	getMask := func(name string) uint64 {
		mask, _ := parseField(status, name, "%x")
		return mask
	}
	return (getMask("SigPnd")|getMask("ShdPnd"))&^(getMask("SigBlk")|getMask("SigCgt")|getMask("SigIgn")|nonfatalSignals) != 0
}
