package fence

import (
	"encoding/binary"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/disk"
)

// fakeTarget keeps the reservation keys of a SCSI disk. Data goes to a regular file, which rejects no write.
type fakeTarget struct {
	mutex      sync.Mutex
	keys       map[string]reservationKey
	isReserved bool
	// processCount provides the process tokens of the hosts.
	processCount atomic.Int64
	// drainWrites, if set, runs in the next preemption after the victim's key is gone, while other requests proceed.
	drainWrites func()
}

// fakeInitiator is one host's path to a fakeTarget.
type fakeInitiator struct {
	*fakeTarget
	name string
}

// fakeInitiators has a fakeInitiator for the inode number of each such host's disk file.
var fakeInitiators sync.Map

func init() {
	sendToKernel := sendIoctl
	sendIoctl = func(descriptor int, request uintptr, argument unsafe.Pointer) (uintptr, unix.Errno) {
		var status unix.Stat_t
		if unix.Fstat(descriptor, &status) == nil && status.Mode&unix.S_IFMT == unix.S_IFREG {
			if initiator, isFake := fakeInitiators.Load(status.Ino); isFake {
				return initiator.(fakeInitiator).executeRequest(request, argument), 0
			}
		}
		return sendToKernel(descriptor, request, argument)
	}
}

func (i fakeInitiator) executeRequest(request uintptr, argument unsafe.Pointer) (status uintptr) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	switch ownKey := i.keys[i.name]; {
	case request == ioctlSCSICommand:
		if command := (*scsiCommand)(argument); *command.command == scsiPersistentReserveIn {
			reply := binary.BigEndian.AppendUint64(nil, uint64(8*len(i.keys)))
			for _, key := range i.keys {
				reply = binary.BigEndian.AppendUint64(reply, uint64(key))
			}
			copy(unsafe.Slice(command.data, command.dataLength), reply)
		}
	case request == ioctlSCSIReset:
	case *(*reservationKey)(argument) != ownKey: // The other arguments start with the sender's key.
		return statusConflict
	case request == ioctlRegister:
		i.keys[i.name] = (*registrationArgument)(argument).newKey
	case request == ioctlReserve:
		i.isReserved = true
	case request == ioctlPreemptAbort:
		maps.DeleteFunc(i.keys, func(_ string, key reservationKey) bool { return key == (*preemptArgument)(argument).victimKey })
		if drainWrites := i.drainWrites; drainWrites != nil {
			i.drainWrites = nil
			i.mutex.Unlock()
			drainWrites()
			i.mutex.Lock()
		}
	}
	return 0
}

func (f *fakeTarget) clearReservations() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.keys, f.isReserved = map[string]reservationKey{}, false
}

func (f *fakeTarget) acceptsWrites(initiatorName string) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return !f.isReserved || f.keys[initiatorName] != 0
}

func (f *fakeTarget) createMethod(t *testing.T, initiatorName string, host reservationTarget) Method {
	sysfs := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(sysfs, "device"), 0o700))
	require.NoError(t, os.Symlink("scsi", filepath.Join(sysfs, "device/subsystem")))
	device := createDisk(t, t.TempDir())
	var status unix.Stat_t
	require.NoError(t, unix.Fstat(device.Descriptor(), &status))
	fakeInitiators.Store(status.Ino, fakeInitiator{f, initiatorName})
	t.Cleanup(func() { fakeInitiators.Delete(status.Ino) })
	return &reservationMethod{device: device, directory: sysfs, local: host}
}

// fenceFakeVictim returns a target on which the host "survivor" has fenced the host "victim".
func fenceFakeVictim(t *testing.T) (target *fakeTarget, survivor Method, survivorWriter, victimWriter Writer) {
	target = &fakeTarget{keys: map[string]reservationKey{}}
	victimWriter = attachWriter(t, target.createMethod(t, "victim", reservationTarget{Hostname: "victim", BootID: "1"}), 1)
	survivor = target.createMethod(t, "survivor", reservationTarget{Hostname: "survivor", BootID: "2"})
	survivorWriter = attachWriter(t, survivor, 2)
	require.NoError(t, survivor.Fence(t.Context(), victimWriter.Identity()))
	require.False(t, target.acceptsWrites("victim"))
	return target, survivor, survivorWriter, victimWriter
}

func writeBlock(w Writer) error { return w.Write(disk.BlockSize, [][]byte{{1}}) }

func TestLostReservationEndsAccessAndIsRestored(t *testing.T) {
	target, survivor, survivorWriter, victimWriter := fenceFakeVictim(t)
	target.clearReservations()
	require.Eventually(t, func() bool {
		return !slices.ContainsFunc([]Writer{survivorWriter, victimWriter}, func(w Writer) bool { return !errors.Is(writeBlock(w), ErrFenced) })
	}, 20*time.Second, 10*time.Millisecond)
	require.NoError(t, survivorWriter.Close())
	require.NoError(t, writeBlock(attachWriter(t, survivor, 3)))
	require.False(t, target.acceptsWrites("victim"))
}
