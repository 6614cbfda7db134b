package fence

import (
	"errors"
	"fmt"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// From <linux/pr.h> and <scsi/sg.h>, with the ioctl encoding of amd64 and arm64.
const (
	ioctlRegister     = 0x401870c8
	ioctlReserve      = 0x401070c9
	ioctlPreemptAbort = 0x401870cc
	ioctlSCSIReset    = 0x2284

	writeExclusiveAllRegistrants = 5
	resetDeviceWithoutEscalation = 0x101

	statusCheckCondition = 0x2
	// On older kernels a conflict is the raw SCSI status byte or NVMe status field.
	statusConflict     = 0x18
	statusConflictMask = 0xff
	nvmeConflict       = 0x83
	nvmeStatusMask     = 0x7ff
)

// ioctlAttemptCount covers queued unit attentions. Each reset or preemption makes a SCSI disk fail one
// command of every host with CHECK CONDITION, and the kernel does not retry a reservation command.
const ioctlAttemptCount = 32

var (
	errReservationConflict = errors.New("reservation conflict")
	errCommandRejected     = errors.New("the device rejected the command; if it has no persistent reservations, use a fence agent")
)

type registrationArgument struct {
	oldKey, newKey reservationKey
	_, _           uint32
}

type reservationArgument struct {
	key                reservationKey
	reservationType, _ uint32
}

type preemptArgument struct {
	ownKey, victimKey  reservationKey
	reservationType, _ uint32
}

// replaceKey changes the path's key, or fails with errReservationConflict unless that is oldKey.
// Key 0 stands for no registration.
func (p openPath) replaceKey(oldKey, newKey reservationKey) error {
	return sendRequest(p, "register a reservation key", ioctlRegister, &registrationArgument{oldKey: oldKey, newKey: newKey})
}

// acquireReservation creates the reservation if necessary. It fails unless the path has key.
func (p openPath) acquireReservation(key reservationKey) error {
	err := sendRequest(p, "acquire the reservation", ioctlReserve,
		&reservationArgument{key: key, reservationType: writeExclusiveAllRegistrants})
	if !errors.Is(err, errReservationConflict) || !p.isNVMe {
		return err
	}
	// Linux's NVMe target lets only one registrant acquire an all-registrants reservation. If key is
	// still registered, the conflict proves that a reservation exists, and every type of it excludes
	// unregistered hosts.
	return p.replaceKey(key, key)
}

// removeKeys preempts the keys other than ownKey that isSelected accepts, and aborts their commands.
// It does nothing if the path does not have ownKey. It returns the keys that its own commands have preempted, also with an error.
func (p openPath) removeKeys(ownKey reservationKey, isSelected func(reservationKey) bool) (preempted []reservationKey, err error) {
	keys, err := p.readKeys()
	if err != nil {
		return nil, err
	}
	for _, key := range slices.Compact(keys) {
		// NVMe can register key 0, but preempting it removes all keys.
		if key == 0 || key == ownKey || !isSelected(key) {
			continue
		}
		// A conflict means that key is already gone, or that ownKey is.
		if err := p.preemptKey(ownKey, key); err == nil {
			preempted = append(preempted, key)
		} else if !errors.Is(err, errReservationConflict) {
			return preempted, err
		}
	}
	return preempted, nil
}

func (p openPath) preemptKey(ownKey, victimKey reservationKey) error {
	return sendAbortingRequest(p, "preempt a reservation key", ioctlPreemptAbort,
		&preemptArgument{ownKey: ownKey, victimKey: victimKey, reservationType: writeExclusiveAllRegistrants})
}

// resetLogicalUnit returns when every command that a SCSI disk had accepted has ended. The other
// hosts retry theirs, and reservations persist.
func (p openPath) resetLogicalUnit() error {
	operation := int32(resetDeviceWithoutEscalation)
	return sendAbortingRequest(p, "reset the logical unit", ioctlSCSIReset, &operation)
}

type ioctlArgument interface {
	registrationArgument | reservationArgument | preemptArgument | int32 | scsiCommand | nvmeCommand
}

// sendIoctl is replaced by the tests with a fake disk.
var sendIoctl = func(descriptor int, request uintptr, argument unsafe.Pointer) (status uintptr, errno unix.Errno) {
	status, _, errno = unix.Syscall(unix.SYS_IOCTL, uintptr(descriptor), request, uintptr(argument))
	return status, errno
}

func callIoctl[Argument ioctlArgument](descriptor int, request uintptr, argument *Argument) (status uintptr, err error) {
	status, errno := sendIoctl(descriptor, request, unsafe.Pointer(argument))
	if errno != 0 {
		return 0, errno
	}
	return status, nil
}

// sendAbortingRequest quiesces a SCSI disk first, because LIO's iSCSI target deadlocks on a request that
// aborts commands of the same connection.
func sendAbortingRequest[Argument ioctlArgument](path openPath, description string, request uintptr, argument *Argument) error {
	send := func() error { return sendRequest(path, description, request, argument) }
	if path.isNVMe {
		return send()
	}
	return path.device.RunQuiesced(send)
}

func sendRequest[Argument ioctlArgument](path openPath, description string, request uintptr, argument *Argument) (err error) {
	var status uintptr
	for range ioctlAttemptCount {
		if status, err = callIoctl(path.descriptor, request, argument); status != statusCheckCondition {
			break
		}
	}
	switch {
	case status&statusConflictMask == statusConflict, status&nvmeStatusMask == nvmeConflict:
		err = errReservationConflict
	case status == statusCheckCondition:
		err = errCommandRejected
	case status != 0:
		err = fmt.Errorf("device status %#x", status)
	}
	return path.describeError(description, err)
}

func (p openPath) describeError(description string, err error) error {
	if err == nil {
		return nil
	}
	if errors.Is(err, unix.EPERM) || errors.Is(err, unix.EACCES) {
		err = fmt.Errorf("the reservation fence needs CAP_SYS_ADMIN and CAP_SYS_RAWIO: %w", err)
	}
	return fmt.Errorf("%s on %q: %w", description, p.getDeviceNode(), err)
}
