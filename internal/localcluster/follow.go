package localcluster

// Follow makes p identify the running process pid.
func (p *Process) Follow(pid int) (err error) {
	p.PID = pid
	_, p.StartID, err = readProcessStatus(pid)
	return err
}
