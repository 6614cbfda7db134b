package posix

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/testfs"
)

func TestCopyFileRangeKeepsAdjacentStores(t *testing.T) {
	testfs.NewSuite(t, 2).RunWithRoundTimeout("within a page", func(t *testing.T, a, b string, startRound func()) {
		const boundary, stored = 200*pageBytes + 1000, "stored"
		copied := bytes.Repeat([]byte("c"), boundary)
		testfs.WriteFile(t, a+"/source", copied)
		source := testfs.OpenFile(t, a+"/source", unix.O_RDONLY)
		for round := range 20 {
			startRound()
			name := fmt.Sprint("/", round)
			file := testfs.OpenFile(t, a+name, unix.O_CREAT|unix.O_RDWR)
			require.NoError(t, file.Truncate(int64(boundary+len(stored))))
			mapping := testfs.MapFile(t, file, boundary+len(stored), unix.MAP_SHARED)
			testfs.RunConcurrently(t, 2, func(index int) (err error) {
				if index == 0 {
					time.Sleep(time.Duration(round) * 25 * time.Microsecond)
					return testfs.CopyInKernel(mapping[boundary:], []byte(stored))
				}
				for offset := int64(0); offset < boundary && err == nil; {
					_, err = unix.CopyFileRange(int(source.Fd()), &offset, int(file.Fd()), nil, int(boundary-offset), 0)
				}
				return err
			})
			require.NoError(t, errors.Join(unix.Msync(mapping, unix.MS_SYNC), file.Close()))
			testfs.RequireContent(t, b+name, string(copied)+stored)
		}
	})
}
