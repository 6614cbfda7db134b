package posix

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/testfs"
)

// The requests of these calls resemble those of one asynchronous call. Package os would hide an EINTR.
func TestOrdinaryCallsAreNotTakenForContinuations(t *testing.T) {
	suite := testfs.NewSuite(t, 2)
	suite.Run("an append after a large one and a remote one", func(t *testing.T, a, b string) {
		file, record := testfs.OpenFile(t, a+"/f", unix.O_CREAT|unix.O_WRONLY|unix.O_APPEND), testfs.GenerateBytes(1, mib)
		_, err := unix.Write(int(file.Fd()), record)
		require.NoError(t, err)
		testfs.Append(t, b+"/f", "remote")
		_, err = unix.Write(int(file.Fd()), []byte("local"))
		require.NoError(t, err)
		require.NoError(t, file.Close())
		testfs.RequireContent(t, b+"/f", slices.Concat(record, []byte("remotelocal")))
	})
	suite.Run("large short reads after a poll", func(t *testing.T, a, _ string) {
		testfs.WriteFile(t, a+"/f", "abc")
		descriptor := int(testfs.OpenFile(t, a+"/f", unix.O_RDONLY).Fd())
		for range 3 {
			readyCount, err := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}, 0)
			require.NoError(t, err)
			require.Equal(t, 1, readyCount)
			length, err := unix.Pread(descriptor, make([]byte, 2*mib), 0)
			require.NoError(t, err)
			require.Equal(t, 3, length)
		}
	})
	for name, testCase := range map[string]struct {
		allocates, failsWrite bool
		remoteData, expected  string
	}{
		"to the same size after a failed write":                 {false, true, "", "12"},
		"to the same size after a fallocate and a failed write": {true, true, "", "12"},
		"to another size after a fallocate and a failed write":  {true, true, "remote", "1"},
		"to the kernel's old size":                              {false, false, "remote", "12"},
		"to the kernel's old size after a fallocate":            {true, false, "remote", "12"},
		"to the kernel's old size after a failed write":         {false, true, "remote", "12"},
	} {
		suite.Run("ftruncate "+name, func(t *testing.T, a, b string) {
			testfs.WriteFile(t, a+"/f", "12")
			descriptor := int(testfs.OpenFile(t, a+"/f", unix.O_RDWR).Fd())
			for range 2 {
				if testCase.allocates {
					require.NoError(t, unix.Fallocate(descriptor, 0, 0, 2))
				}
				testfs.Append(t, b+"/f", testCase.remoteData)
				if testCase.failsWrite {
					_, err := unix.Pwrite(descriptor, []byte("x"), 1<<62)
					require.ErrorIs(t, err, unix.EFBIG)
				}
				require.NoError(t, unix.Ftruncate(descriptor, int64(len(testCase.expected))))
				require.NoError(t, unix.Fsync(descriptor))
				testfs.RequireContent(t, b+"/f", testCase.expected)
			}
		})
	}
}
