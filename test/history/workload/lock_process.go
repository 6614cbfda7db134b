package workload

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/history"
)

// A node kills the holder of a lost advisory lock. So each client that takes locks makes those calls in a worker process of its own,
// and the recorder's other clients keep their descriptors and see every error. A supervisor starts each worker, because a fork of
// the recorder would close duplicates of its descriptors, which publishes their writes.

const (
	// roleVariable is "supervisor", or the generation of a worker.
	roleVariable     = "LEASEFS_HISTORY_LOCK_ROLE"
	socketDescriptor = 3
	maxMessageBytes  = 16 << 10
)

var errHolderKilled = errors.New(history.HolderKilled)

type lockStep int

const (
	stepOpen lockStep = iota
	stepLock
	stepRead
	stepWrite
	stepStat
	stepReadKernelSize
	stepClose
)

// lockCall is one step on a descriptor that can take an advisory lock, and its result.
type lockCall struct {
	Step lockStep
	// Generation counts the workers that have been killed. A worker ignores the calls for its predecessor.
	Generation int
	Descriptor int
	Path       string
	Flags      int
	// Kind is an index of lockKinds.
	Kind       int
	LockType   int16
	IsBlocking bool
	Operation  operation

	// KilledAt is the CLOCK_MONOTONIC of the supervisor's message that starts a generation.
	KilledAt int64
	Errno    unix.Errno
	Message  string
}

func (call *lockCall) execute() (err error) {
	switch call.Step {
	case stepOpen:
		call.Descriptor, err = unix.Open(call.Path, call.Flags|unix.O_CLOEXEC, 0)
	case stepLock:
		err = lockKinds[call.Kind].setLock(call.Descriptor, call.LockType, call.IsBlocking)
	case stepRead:
		err = readRange(call.Descriptor, &call.Operation)
	case stepWrite:
		err = writeRange(call.Descriptor, &call.Operation)
	case stepStat:
		err = statSize(call.Descriptor, &call.Operation)
	case stepReadKernelSize:
		err = readKernelSize(call.Descriptor, &call.Operation)
	case stepClose:
		err = unix.Close(call.Descriptor)
	}
	return err
}

// lockProcess makes the lockCalls of one client. The zero value makes them in this process.
type lockProcess struct {
	socket     *os.File
	supervisor *exec.Cmd
	generation int
	// killedAt is the last lockCall.KilledAt.
	killedAt int64
}

// lockedFile is a descriptor of a lockProcess.
type lockedFile struct {
	process    *lockProcess
	generation int
	fd         int
	openedAt   int64
	isLocked   bool
}

// newChildCommand must run on a thread that outlasts the child, which then ends with this process.
func newChildCommand(role string, socket *os.File) *exec.Cmd {
	command := exec.Command("/proc/self/exe")
	command.Env = append(os.Environ(), roleVariable+"="+role)
	command.Stdout, command.Stderr, command.ExtraFiles = os.Stdout, os.Stderr, []*os.File{socket}
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return command
}

// start must precede the first open of any client.
func (p *lockProcess) start() error {
	sockets, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	childSocket := os.NewFile(uintptr(sockets[1]), "lock process")
	defer childSocket.Close()
	p.socket, p.supervisor = os.NewFile(uintptr(sockets[0]), "lock process"), newChildCommand("supervisor", childSocket)
	return p.supervisor.Start()
}

func (p *lockProcess) stop() error {
	if p.socket == nil {
		return nil
	}
	return errors.Join(p.socket.Close(), p.supervisor.Wait())
}

// run returns errHolderKilled if the worker of the call's generation has been killed.
func (p *lockProcess) run(call *lockCall) error {
	if p.socket == nil {
		return call.execute()
	} else if call.Generation != p.generation {
		return errHolderKilled
	} else if err := sendMessage(p.socket, call); err != nil {
		return err
	}
	reply, err := receiveMessage(p.socket)
	switch {
	case err != nil:
		return err
	case reply.Generation != p.generation:
		p.generation, p.killedAt = reply.Generation, reply.KilledAt
		return errHolderKilled
	}
	if *call = reply; reply.Errno != 0 {
		return reply.Errno
	} else if reply.Message != "" {
		return errors.New(reply.Message)
	}
	return nil
}

// openLockedFile opens path, which is relative to the root of c, as a part of result. A worker that has closed its files just before
// its signal can be dead for long before this call finds it, so the time of its death becomes the start of result.
func (c *client) openLockedFile(path string, flags int, result *operation) (*lockedFile, error) {
	call := lockCall{Step: stepOpen, Generation: c.locks.generation, Path: fmt.Sprintf("/proc/%d/fd/%d/%s", os.Getpid(), c.root, path), Flags: flags}
	calledAt, _ := history.ReadMonotonicClock()
	if err := c.locks.run(&call); err != nil {
		if errors.Is(err, errHolderKilled) && c.locks.killedAt < calledAt {
			result.OpenedAt = result.Call - (calledAt - c.locks.killedAt)
		}
		return nil, err
	}
	return &lockedFile{process: &c.locks, generation: call.Generation, fd: call.Descriptor, openedAt: result.Call}, nil
}

// run makes call on the file. result is its argument, and gets its outcome.
func (f *lockedFile) run(call lockCall, result *operation) error {
	call.Generation, call.Descriptor, call.Operation = f.generation, f.fd, *result
	err := f.process.run(&call)
	*result = call.Operation
	return err
}

// recordLockedClose closes file in an operation of its own, unless the death of its worker is already recorded.
func (c *client) recordLockedClose(request operation, file *lockedFile) {
	if file.generation == c.locks.generation {
		request.Action, request.OpenedAt, request.HasAdvisoryLock = history.Close, file.openedAt, file.isLocked
		c.record(request, func(result *operation) error { return file.run(lockCall{Step: stepClose}, result) })
	}
}

func sendMessage(socket *os.File, call *lockCall) error { return json.NewEncoder(socket).Encode(call) }

func receiveMessage(socket *os.File) (call lockCall, _ error) {
	buffer := make([]byte, maxMessageBytes)
	length, err := socket.Read(buffer)
	if err == nil {
		err = json.Unmarshal(buffer[:length], &call)
	}
	return call, err
}

func init() {
	role := os.Getenv(roleVariable)
	if role == "" {
		return
	}
	socket := os.NewFile(socketDescriptor, "lock process")
	if generation, err := strconv.Atoi(role); err == nil {
		serveLockCalls(socket, generation)
	} else if err := superviseWorkers(socket); err != nil {
		fmt.Fprintln(os.Stderr, "lock process:", err)
		unix.Exit(1)
	}
	unix.Exit(0)
}

// serveLockCalls returns once the recorder has closed socket.
func serveLockCalls(socket *os.File, generation int) {
	for call, err := receiveMessage(socket); err == nil; call, err = receiveMessage(socket) {
		if call.Generation != generation {
			continue
		}
		if err := call.execute(); err != nil && !errors.As(err, &call.Errno) {
			call.Message = err.Error()
		}
		_ = sendMessage(socket, &call) // The next receive fails too.
	}
}

// superviseWorkers reports each SIGKILL of a worker with a message of the next generation.
func superviseWorkers(socket *os.File) error {
	runtime.LockOSThread()
	for generation := 0; ; generation++ {
		worker := newChildCommand(strconv.Itoa(generation), socket)
		err := worker.Run()
		if worker.ProcessState == nil || worker.ProcessState.Sys().(syscall.WaitStatus).Signal() != syscall.SIGKILL {
			return err
		}
		now, _ := history.ReadMonotonicClock()
		_ = sendMessage(socket, &lockCall{Generation: generation + 1, KilledAt: now}) // If the recorder has closed socket, the next worker exits.
	}
}
