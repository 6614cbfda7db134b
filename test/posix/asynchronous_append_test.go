package posix

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/testfs"
)

// Each record is a line of one letter, from as many buffers as one request holds or fewer.
func TestSeveralAppendsOfOneSubmissionStayWhole(t *testing.T) {
	t.Parallel()
	suite := testfs.NewSuite(t, 2)
	suite.RunOnAllMounts("O_APPEND", func(t *testing.T, directories []string) { checkSubmittedAppends(t, directories, unix.O_APPEND, 0) })
	suite.RunOnAllMounts("RWF_APPEND", func(t *testing.T, directories []string) { checkSubmittedAppends(t, directories, 0, unix.RWF_APPEND) })
}

func checkSubmittedAppends(t *testing.T, directories []string, openFlags int, writeFlags uint32) {
	const writerCount, submissionCount, recordsPerSubmission, maxBufferCount = 4, 40, 3, 256
	testfs.WriteFile(t, directories[0]+"/f", "")
	var files []*os.File
	for index := range writerCount {
		files = append(files, testfs.OpenFile(t, directories[index%2]+"/f", unix.O_WRONLY|openFlags))
	}
	testfs.RunConcurrently(t, writerCount, func(index int) error {
		random, letters := rand.New(rand.NewPCG(1, uint64(index))), testfs.GenerateBytes(1, 2)
		letters[0], letters[1] = byte('a'+index), '\n'
		vector, blocks := make([]unix.Iovec, maxBufferCount), make([]*aioControlBlock, recordsPerSubmission)
		var pinner runtime.Pinner
		defer pinner.Unpin()
		pinner.Pin(&vector[0])
		for position := range vector {
			vector[position] = unix.Iovec{Base: &letters[(position+1)/len(vector)], Len: 1}
		}
		err := runWithAIOContext(recordsPerSubmission, func(aioContext uintptr) error {
			for range submissionCount {
				expectedBytes := 0
				for position := range blocks {
					const opVectorWrite = 8
					record := vector[random.IntN(maxBufferCount*2/3):]
					expectedBytes += len(record)
					blocks[position] = &aioControlBlock{
						flags: writeFlags, opcode: opVectorWrite, descriptor: uint32(files[index].Fd()), buffer: uint64(uintptr(unsafe.Pointer(&record[0]))), length: uint64(len(record)),
					}
				}
				if byteCount, err := submitControlBlocks(aioContext, blocks, nil); err != nil || byteCount != expectedBytes {
					return errors.Join(err, fmt.Errorf("appended %d of %d bytes", byteCount, expectedBytes))
				}
			}
			return nil
		})
		return errors.Join(err, files[index].Close())
	})
	content, err := os.ReadFile(directories[0] + "/f")
	require.NoError(t, err)
	records := bytes.Fields(content)
	require.Len(t, records, writerCount*submissionCount*recordsPerSubmission)
	for index, record := range records {
		require.Equal(t, len(record), bytes.Count(record, record[:1]), "bytes of the first writer in record %d", index)
	}
}

// A probe of the kernel's lock would fail through the caller's lowest descriptor of the file, which is on a read-only mount.
func TestRingAppendReleasesItsLockWithoutAProbe(t *testing.T) {
	testfs.SkipUnlessRoot(t)
	t.Parallel()
	testfs.NewSuite(t, 2).Run("read-only mount", func(t *testing.T, a, b string) {
		ring := requireRing(t)
		testfs.WriteFile(t, a+"/f", "")
		readOnly, err := unix.OpenTree(unix.AT_FDCWD, a+"/f", unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC)
		require.NoError(t, err)
		defer func() { require.NoError(t, unix.Close(readOnly)) }()
		require.NoError(t, unix.MountSetattr(readOnly, "", unix.AT_EMPTY_PATH, &unix.MountAttr{Attr_set: unix.MOUNT_ATTR_RDONLY}))
		original := testfs.OpenFile(t, a+"/f", unix.O_WRONLY|unix.O_APPEND)
		descriptor, err := unix.FcntlInt(original.Fd(), unix.F_DUPFD_CLOEXEC, readOnly+1)
		require.NoError(t, errors.Join(err, original.Close()))
		appender := os.NewFile(uintptr(descriptor), "f")
		defer func() { require.NoError(t, appender.Close()) }()

		_, err = transfer{file: appender, isWrite: true, buffer: testfs.GenerateBytes(1, 4*kib)}.runOn(ring)
		require.NoError(t, err)
		start := time.Now()
		require.NoError(t, os.Truncate(b+"/f", 1))
		require.Less(t, time.Since(start), 10*time.Second, "duration of the other node's truncation")
	})
}
