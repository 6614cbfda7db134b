package posix

import (
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/testfs"
)

// getKernelSize returns the size on which the kernel acts without a request. The position of file must be 0.
func getKernelSize(file *os.File) (int, error) { return unix.IoctlGetInt(int(file.Fd()), unix.TIOCINQ) }

func requireKernelSize(t *testing.T, file *os.File, expected int) {
	t.Helper()
	size, err := getKernelSize(file)
	require.NoError(t, err)
	require.Equal(t, expected, size, "FIONREAD")
}

// P2 for the calls that end at the kernel's size of the file.
func TestCallsFromTheOldEndOfAFile(t *testing.T) {
	const step = 8 * kib
	readers := map[string]func(t *testing.T, file *os.File, mapping []byte, offset int64) []byte{
		"mapping": func(t *testing.T, _ *os.File, mapping []byte, offset int64) []byte {
			output := testfs.OpenFile(t, t.TempDir()+"/output", unix.O_CREAT|unix.O_RDWR)
			_, err := output.Write(mapping[offset:][:step]) // The kernel's load gives EFAULT in place of SIGBUS.
			require.NoError(t, err)
			return readByPread(t, output)
		},
		"sendfile": func(t *testing.T, file *os.File, _ []byte, offset int64) []byte {
			data, err := testfs.ReadBySendfile(file, offset)
			require.NoError(t, err)
			flags, err := unix.FcntlInt(file.Fd(), unix.F_GETFL, 0)
			require.NoError(t, err)
			require.Zero(t, flags&unix.O_DIRECT, "O_DIRECT of the source")
			return data
		},
		"copy_file_range": func(t *testing.T, file *os.File, _ []byte, offset int64) []byte {
			output := testfs.OpenFile(t, file.Name()+".copy", unix.O_CREAT|unix.O_RDWR|unix.O_TRUNC)
			_, err := unix.CopyFileRange(int(file.Fd()), &offset, int(output.Fd()), nil, step, 0)
			require.NoError(t, err)
			return readByPread(t, output)
		},
		"io_submit": func(t *testing.T, file *os.File, _ []byte, offset int64) []byte {
			return readAsynchronouslyFrom(t, file, offset)
		},
	}
	suite := testfs.NewSuite(t, 2)
	for name, read := range readers {
		for _, flags := range []int{unix.O_RDONLY, unix.O_RDWR} {
			suite.Run(fmt.Sprintf("%s with access mode %d", name, flags), func(t *testing.T, a, b string) {
				file := testfs.OpenFile(t, b+"/f", flags|unix.O_CREAT)
				mapping, err := unix.Mmap(int(file.Fd()), 0, mib, unix.PROT_READ, unix.MAP_SHARED)
				require.NoError(t, err)
				defer func() { require.NoError(t, unix.Munmap(mapping)) }()
				for index := range 10 {
					expected := testfs.GenerateBytes(index, step)
					testfs.Append(t, a+"/f", expected)
					testfs.RequireBytes(t, expected, read(t, file, mapping, int64(index*step)), fmt.Sprint("append ", index))
				}
			})
		}
	}
}

// Each reader creates its file, so that no result depends on whether its node runs within a read lease.
func TestKernelSizeFollowsOtherNodes(t *testing.T) {
	suite := testfs.NewSuite(t, 3)
	suite.Run("truncate and fallocate", func(t *testing.T, a, b string) {
		file := testfs.OpenFile(t, b+"/f", unix.O_CREAT|unix.O_RDONLY)
		for _, size := range []int{100, 7, mib, 0} {
			require.NoError(t, unix.Truncate(a+"/f", int64(size)))
			requireKernelSize(t, file, size)
		}
		writer := testfs.OpenFile(t, a+"/f", unix.O_WRONLY)
		require.NoError(t, unix.Fallocate(int(writer.Fd()), 0, 0, 5000))
		require.NoError(t, writer.Sync())
		requireKernelSize(t, file, 5000)
	})

	suite.RunOnAllMounts("shared appends by all readers", func(t *testing.T, directories []string) {
		var files []*os.File
		for _, path := range testfs.JoinEach(directories, "log") {
			files = append(files, testfs.OpenFile(t, path, unix.O_CREAT|unix.O_RDWR|unix.O_APPEND|unix.O_DSYNC))
		}
		observer := testfs.OpenFile(t, files[0].Name(), unix.O_RDONLY)
		var savedBytes atomic.Int64
		testfs.RunConcurrently(t, len(files), func(index int) error {
			for range 50 {
				if _, err := files[index].WriteString("x"); err != nil {
					return err
				}
				minSize := savedBytes.Add(1)
				if size, err := getKernelSize(observer); int64(size) < minSize {
					return errors.Join(err, fmt.Errorf("FIONREAD is %d after %d saved bytes", size, minSize))
				}
			}
			return nil
		})
	})

	suite.Run("the opener's execve closes an appender", func(t *testing.T, a, b string) {
		// Perl sets close-on-exec above descriptor $^F.
		testfs.RunScript(t, a, `perl -e '$^F = 3; open(R, "+>", $ARGV[0]) and open(W, ">>f") and syswrite(W, "abc") and exec "true"; die' "$1"`, b+"/f")
		testfs.RequireContent(t, b+"/f", "abc")
	})

	suite.Run("two readers that resize the file do not deadlock", func(t *testing.T, a, b string) {
		testfs.WriteFile(t, a+"/f.source", "x")
		files := []*os.File{testfs.OpenFile(t, a+"/f", unix.O_CREAT|unix.O_RDWR|unix.O_DSYNC), testfs.OpenFile(t, b+"/f", unix.O_RDWR|unix.O_DSYNC)}
		sources := []*os.File{testfs.OpenFile(t, a+"/f.source", unix.O_RDONLY), testfs.OpenFile(t, b+"/f.source", unix.O_RDONLY)}
		testfs.RunConcurrently(t, len(files), func(index int) (err error) {
			descriptor := int(files[index].Fd())
			for size := int64(index); size < 60 && err == nil; size += 2 {
				_, err = unix.CopyFileRange(int(sources[index].Fd()), new(int64), descriptor, new(size+200), 1, 0)
				err = errors.Join(err, unix.Ftruncate(descriptor, size), unix.Fallocate(descriptor, 0, size, 100), unix.Fchmod(descriptor, uint32(0o600+size)))
			}
			return err
		})
		require.NoError(t, files[0].Truncate(1000))
		requireKernelSize(t, files[1], 1000)
	})
}

func TestKernelPermissionsFollowOtherNodes(t *testing.T) {
	testfs.SkipUnlessRoot(t)
	testfs.SkipWithoutPrograms(t, "setfacl")
	// The script runs on the other node before the open, with the opener's directory as $1.
	descriptors := map[string]struct {
		script string
		flags  int
		age    time.Duration
	}{
		"readable":          {":", unix.O_CREAT | unix.O_RDONLY, 0},
		"write-only, new":   {":", unix.O_CREAT | unix.O_WRONLY, 0},
		"write-only":        {"touch f", unix.O_WRONLY, 0},
		"write-only, links": {"touch f; ln f g", unix.O_WRONLY, 0},
		"write-only, old":   {"touch f", unix.O_WRONLY, 2500 * time.Millisecond},
		"FIFO":              {"mkfifo f", unix.O_RDWR, 2500 * time.Millisecond},
		"directory":         {"mkdir f", unix.O_RDONLY, 0},
		"locked directory":  {`mkdir f; for i in {1..20}; do stat "$1/f"; done`, unix.O_RDONLY, 0},
		"moved directory":   {`mkdir g; stat "$1/g"; mv g f`, unix.O_RDONLY, 0},
	}
	suite := testfs.NewSuite(t, 2)
	for name, descriptor := range descriptors {
		suite.Run(name, func(t *testing.T, a, b string) {
			const aclName = "system.posix_acl_access"
			testfs.RunScript(t, a, descriptor.script, b)
			file := testfs.OpenFile(t, b+"/f", descriptor.flags)
			time.Sleep(descriptor.age)
			for _, newOwner := range []user{owner, member} {
				require.NoError(t, unix.Chown(a+"/f", newOwner.uid, newOwner.gid))
				assert.NoError(t, newOwner.runCall(func() error { return file.Chmod(0o700) }), "fchmod by the new owner")
			}
			for _, entry := range []string{"u:1001:r", "u:1002:r", "g:1003:r"} {
				testfs.RunScript(t, a, "setfacl -m "+entry+" f")
				require.Equal(t, getXattr(t, a+"/f", aclName), readSizedValue(t, func(buffer []byte) (int, error) {
					return unix.Fgetxattr(int(file.Fd()), aclName, buffer)
				}))
			}
		})
	}
}
