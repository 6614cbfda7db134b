package fence

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/disk"
)

// From <scsi/sg.h> and <linux/nvme_ioctl.h>, with the ioctl encoding of amd64 and arm64.
const (
	ioctlSCSICommand     = 0x2285
	ioctlNVMeNamespaceID = 0x4e40
	ioctlNVMeCommand     = 0xc0484e43

	scsiToDevice, scsiFromDevice = -2, -3
	scsiTimeoutMilliseconds      = 30_000

	scsiModeSelect, scsiModeSense, scsiPersistentReserveIn = 0x15, 0x1a, 0x5e
	statusBusy, statusTaskSetFull, statusTaskAborted       = 0x08, 0x28, 0x40
	senseUnitAttention, senseDescriptorFormat              = 0x6, 0x72

	nvmeReservationReport  = 0x0e
	nvmeHostIDInconsistent = 0x18
)

// scsiCommand is struct sg_io_hdr.
type scsiCommand struct {
	interfaceID, direction     int32
	commandLength, senseLength uint8
	dataLength                 uint32
	data, command, sense       *byte
	timeoutMilliseconds        uint32
	_                          [5]uint32
	status                     uint8
	_                          [3]uint8
	hostStatus                 uint16
	_                          [4]uint32
}

// nvmeCommand is struct nvme_passthru_cmd.
type nvmeCommand struct {
	opcode           uint8
	namespaceID      uint32
	_                [2]uint64
	data             *byte
	_, dataLength    uint32
	dword10, dword11 uint32
	_                [6]uint32
}

// readKeys returns the disk's keys in ascending order, each once for every registration. The kernel's
// own request for this is too recent.
func (p openPath) readKeys() ([]reservationKey, error) {
	read := p.readSCSIKeys
	if p.isNVMe {
		read = p.readNVMeKeys
	}
	keys, err := read(disk.BlockSize)
	slices.Sort(keys)
	return keys, p.describeError("read the reservation keys", err)
}

func (p openPath) readSCSIKeys(bufferSize int) (keys []reservationKey, err error) {
	const headerSize, keySize = 8, 8
	if bufferSize > math.MaxUint16 {
		return nil, fmt.Errorf("the list has %d bytes, but READ KEYS returns at most %d", bufferSize, math.MaxUint16)
	}
	data := disk.AllocateAligned(bufferSize)
	command := []byte{0: scsiPersistentReserveIn, 7: byte(bufferSize >> 8), 8: byte(bufferSize), 9: 0}
	if err := p.sendSCSICommand(command, scsiFromDevice, data); err != nil {
		return nil, err
	}
	size := headerSize + int(binary.BigEndian.Uint32(data[4:]))/keySize*keySize
	if size > bufferSize {
		return p.readSCSIKeys(size)
	}
	for entry := range slices.Chunk(data[headerSize:size], keySize) {
		keys = append(keys, reservationKey(binary.BigEndian.Uint64(entry)))
	}
	return keys, nil
}

func (p openPath) readNVMeKeys(bufferSize int) (keys []reservationKey, err error) {
	namespaceID, err := unix.IoctlRetInt(p.descriptor, ioctlNVMeNamespaceID)
	if err != nil {
		return nil, err
	}
	data := disk.AllocateAligned(bufferSize)
	command := nvmeCommand{
		opcode: nvmeReservationReport, namespaceID: uint32(namespaceID),
		data: &data[0], dataLength: uint32(bufferSize), dword10: uint32(bufferSize/4 - 1), dword11: 1,
	}
	// The header has the size of an entry. The format depends on whether host IDs have 128 or 64 bits.
	entrySize, keyOffset := 64, 8
	status, err := callIoctl(p.descriptor, ioctlNVMeCommand, &command)
	if status&nvmeStatusMask == nvmeHostIDInconsistent {
		command.dword11, entrySize, keyOffset = 0, 24, 16
		status, err = callIoctl(p.descriptor, ioctlNVMeCommand, &command)
	}
	if err != nil {
		return nil, err
	} else if status != 0 {
		return nil, fmt.Errorf("NVMe status %#x: %w", status, errCommandRejected)
	}
	size := entrySize * (1 + int(binary.LittleEndian.Uint16(data[5:])))
	if size > bufferSize {
		return p.readNVMeKeys(size)
	}
	for entry := range slices.Chunk(data[entrySize:size], entrySize) {
		keys = append(keys, reservationKey(binary.LittleEndian.Uint64(entry[keyOffset:])))
	}
	return keys, nil
}

// hasTaskAbortedStatus reports whether the TAS bit of the Control mode page is set. Without it a SCSI disk
// sends no reply for a command that another host aborts, so the sender waits for its command timeout.
func (p openPath) hasTaskAbortedStatus() bool {
	const disableBlockDescriptors, controlPage, headerSize, allocationLength = 0x08, 0x0a, 4, 252
	data := disk.AllocateAligned(disk.BlockSize)
	command := []byte{scsiModeSense, disableBlockDescriptors, controlPage, 0, allocationLength, 0}
	err := p.sendSCSICommand(command, scsiFromDevice, data[:allocationLength])
	page := data[headerSize+int(data[3]):]
	return err == nil && page[0]&0x3f == controlPage && page[5]&0x40 != 0
}

// rejectsWrites sends a MODE SELECT without pages, which changes nothing, but needs write access.
func (p openPath) rejectsWrites() bool {
	const pageFormat, headerSize = 0x10, 4
	err := p.sendSCSICommand([]byte{scsiModeSelect, pageFormat, 0, 0, headerSize, 0}, scsiToDevice, make([]byte, headerSize))
	return errors.Is(err, errReservationConflict)
}

func (p openPath) sendSCSICommand(command []byte, direction int32, data []byte) error {
	for range ioctlAttemptCount {
		var sense [32]byte
		header := scsiCommand{
			interfaceID: 'S', direction: direction, timeoutMilliseconds: scsiTimeoutMilliseconds,
			command: &command[0], commandLength: uint8(len(command)), data: &data[0], dataLength: uint32(len(data)),
			sense: &sense[0], senseLength: uint8(len(sense)),
		}
		switch _, err := callIoctl(p.descriptor, ioctlSCSICommand, &header); {
		case err != nil:
			return err
		case header.status == statusConflict:
			return errReservationConflict
		case header.status == 0 && header.hostStatus == 0:
			return nil
		case header.status == statusCheckCondition && getSenseKey(sense[:]) != senseUnitAttention:
			return fmt.Errorf("SCSI sense key %#x: %w", getSenseKey(sense[:]), errCommandRejected)
		case !slices.Contains([]uint8{statusCheckCondition, statusBusy, statusTaskSetFull, statusTaskAborted}, header.status):
			return fmt.Errorf("SCSI status %#x, host status %#x", header.status, header.hostStatus)
		}
	}
	return fmt.Errorf("the device was busy in %d attempts", ioctlAttemptCount)
}

func getSenseKey(sense []byte) byte {
	if sense[0]&0x7f >= senseDescriptorFormat {
		return sense[1] & 0xf
	}
	return sense[2] & 0xf
}
