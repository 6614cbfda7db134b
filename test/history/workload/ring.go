package workload

import (
	"errors"
	"runtime"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/uring"
	"github.com/leasefs/leasefs/test/history"
)

// ringOpWrite is IORING_OP_WRITE.
const ringOpWrite = uring.OpRead + 1

var isRingAvailable = sync.OnceValue(func() bool {
	ring, err := uring.Open()
	if err == nil {
		ring.Close()
	}
	return err == nil
})

// chooseMethod returns one of methods, or byRing if the kernel offers io_uring.
func (c *client) chooseMethod(byRing func(fd int, request *operation) error, methods ...transferMethod) transferMethod {
	if index := c.random.IntN(len(methods) + 1); index < len(methods) || !isRingAvailable() {
		return methods[index%len(methods)]
	}
	return transferMethod{history.RingMethod, byRing}
}

// transferByRing runs one entry on a new ring, and returns its byte count.
func transferByRing(opcode uint8, fd int, buffer []byte, offset int64) (int, error) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	ring, err := uring.Open()
	if err != nil {
		return 0, err
	}
	defer ring.Close()
	var pinner runtime.Pinner
	pinner.Pin(&buffer[0])
	defer pinner.Unpin()
	return ring.Run(uring.Entry{
		Opcode: opcode, Descriptor: uint32(fd), Offset: uint64(offset), Buffer: uint64(uintptr(unsafe.Pointer(&buffer[0]))), Length: uint32(len(buffer)),
	}, nil)
}

func readRangeByRing(fd int, result *operation) error {
	data := make([]byte, result.Length)
	count, err := transferByRing(uring.OpRead, fd, data, result.Offset)
	result.Runs = history.Encoding(history.Positional).Decode(data[:count], result.Offset)
	return err
}

func writeRangeByRing(fd int, request *operation) error {
	count, err := transferByRing(ringOpWrite, fd, history.Encoding(history.Positional).Encode(request.Stamp, request.Offset, request.Length), request.Offset)
	return checkWriteCount(count, request.Length, err)
}

// appendByRing requires a descriptor with O_APPEND. A node refuses the append after another one has changed the size. As libuv
// does, this then repeats it with write(2), so a refusal that has had an effect shows as a duplicate record.
func appendByRing(fd int, request *operation) error {
	record := history.Encoding(history.Relocatable).Encode(request.Stamp, 0, request.Length)
	count, err := transferByRing(ringOpWrite, fd, record, 0)
	if errors.Is(err, unix.EOPNOTSUPP) {
		request.Name = history.RefusedRingMethod
		count, err = unix.Write(fd, record)
	}
	return checkWriteCount(count, request.Length, err)
}
