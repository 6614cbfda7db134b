package procinfo

import "strconv"

// ForkRoot identifies the process from which another descends without an execve. Process is 0 if that is unknown.
type ForkRoot struct {
	Process uint32
	// StartTick tells Process from a later one with its id.
	StartTick uint64
}

// forkState is the part of /proc/PID/stat that describes how a process was started.
type forkState struct {
	identity ForkRoot
	parent   uint32
	// isFork is false once the process has called execve.
	isFork bool
	// stackAddress is chosen by execve, and is 0 during an exit.
	stackAddress uint64
}

func (r *Reader) readForkState(process uint32) (state forkState, err error) {
	// The indexes of proc_pid_stat(5) after the name, and PF_FORKNOEXEC.
	const parentIndex, flagsIndex, startTimeIndex, stackIndex, forkFlag = 4 - 3, 9 - 3, 22 - 3, 28 - 3, 0x40
	content, err := r.readLockedFile(process, "stat")
	if err != nil {
		return state, ignoreUntraceable(err)
	}
	parseNumber := func(index int) uint64 {
		number, _ := strconv.ParseUint(parseStatField(content, index), 10, 64)
		return number
	}
	return forkState{
		identity: ForkRoot{process, parseNumber(startTimeIndex)}, parent: uint32(parseNumber(parentIndex)),
		isFork: parseNumber(flagsIndex)&forkFlag != 0, stackAddress: parseNumber(stackIndex),
	}, nil
}

// ReadForkRoot returns the oldest running ancestor that shares the execve of process, or process itself. A daemon that init has
// adopted is its own root. The search also ends at an ancestor that is blocked in an execve.
func (r *Reader) ReadForkRoot(process uint32) ForkRoot {
	state, _ := r.readForkState(process)
	for state.isFork {
		parent, _ := r.readForkState(state.parent)
		if parent.identity.Process == 0 || (state.stackAddress != 0 && parent.stackAddress != state.stackAddress) {
			break
		}
		state = parent
	}
	return state.identity
}

// HasRootExited reports whether root has certainly ended.
func (r *Reader) HasRootExited(root ForkRoot) bool {
	state, err := r.readForkState(root.Process)
	return err == nil && state.identity != root
}
