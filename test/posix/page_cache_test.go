package posix

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/testfs"
)

// useMapping calls use with a new shared mapping of the first size bytes of file.
func useMapping(file *os.File, size int64, use func(mapping []byte) error) error {
	mapping, err := unix.Mmap(int(file.Fd()), 0, int(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return err
	}
	return errors.Join(use(mapping), unix.Munmap(mapping))
}

func storeAndSync(mapping []byte, offset int, data string) error {
	return errors.Join(testfs.CopyInKernel(mapping[offset:], []byte(data)), unix.Msync(mapping, unix.MS_SYNC))
}

// checkSplicedBytes fails if sendfile returns anything but "x" from offset on.
func checkSplicedBytes(file *os.File, offset int64) error {
	data, err := testfs.ReadBySendfile(file, offset)
	if rest := bytes.TrimLeft(data, "x"); len(rest) > 0 {
		return fmt.Errorf("sendfile returned %.8q at offset %d", rest, int(offset)+len(data)-len(rest))
	}
	return err
}

func TestWritebackKeepsOtherChangesToItsPage(t *testing.T) {
	testfs.RunWithVisibleAndHiddenCallers(t, func(suite *testfs.Suite) {
		for name, writeBack := range map[string]func(file *os.File, mapping []byte) error{
			"msync":     func(_ *os.File, mapping []byte) error { return unix.Msync(mapping, unix.MS_SYNC) },
			"fallocate": func(file *os.File, _ []byte) error { return unix.Fallocate(int(file.Fd()), 0, 0, 100) },
			"ftruncate": func(file *os.File, _ []byte) error { return file.Truncate(100) },
		} {
			suite.RunWithTimeout("a remote append, then "+name, func(t *testing.T, a, b string) {
				testfs.WriteFile(t, a+"/f", "header")
				file, appender := testfs.OpenFile(t, a+"/f", unix.O_RDWR), testfs.OpenInProcess(t, b+"/f", unix.O_WRONLY|unix.O_APPEND)
				mapping := testfs.MapFile(t, file, len("header"), unix.MAP_SHARED)
				appender.Require(testfs.Call{Operation: testfs.Write, Data: []byte("record")})
				require.NoError(t, testfs.CopyInKernel(mapping, []byte("H")))
				require.NoError(t, writeBack(file, mapping))
				appender.Require(testfs.Call{Operation: testfs.Close})
				require.NoError(t, storeAndSync(mapping, 1, "E"))
				content, err := os.ReadFile(b + "/f")
				require.NoError(t, err)
				require.Equal(t, "HEaderrecord", strings.TrimRight(string(content), "\x00"))
			})
		}

		for name, flags := range map[string]int{"pwrite": 0, "append": unix.O_APPEND} {
			suite.RunWithTimeout("a local "+name, func(t *testing.T, a, b string) {
				const recordCount = 150
				testfs.WriteFile(t, a+"/f", "h")
				mapping, writer := testfs.MapFile(t, testfs.OpenFile(t, a+"/f", unix.O_RDWR), 1, unix.MAP_SHARED), testfs.OpenFile(t, a+"/f", unix.O_WRONLY|flags)
				store := func() error {
					return repeatCall(20, func(int) error { return testfs.CopyInKernel(mapping, []byte("x")) })
				}
				require.NoError(t, store())
				runBesideLoad(t, func() error {
					return repeatCall(recordCount, func(round int) error {
						_, err := unix.Pwrite(int(writer.Fd()), []byte("x"), int64(1+round))
						return errors.Join(err, writer.Sync())
					})
				}, store, store)
				testfs.RequireContent(t, b+"/f", strings.Repeat("x", 1+recordCount))
			})
		}
	})
}

func TestSendfileReturnsNoPadding(t *testing.T) {
	suite := testfs.NewSuite(t, 2)
	for name, sizes := range map[string]struct{ truncated, written int }{"to 0": {0, 256 * kib}, "within a page": {1000, 2000}} {
		suite.RunWithTimeout("beside a remote truncation "+name, func(t *testing.T, a, b string) {
			content := bytes.Repeat([]byte("x"), sizes.written)
			testfs.WriteFile(t, a+"/f", content)
			reader, writer := testfs.OpenFile(t, a+"/f", unix.O_RDONLY), testfs.OpenFile(t, b+"/f", unix.O_WRONLY)
			runBesideLoad(t, func() error {
				return repeatCall(60, func(int) error {
					truncationErr := writer.Truncate(int64(sizes.truncated))
					_, err := writer.WriteAt(content[sizes.truncated:], int64(sizes.truncated))
					return errors.Join(truncationErr, err, writer.Sync())
				})
			}, func() error { return checkSplicedBytes(reader, 0) })
		})
	}
}

func TestLateRepliesKeepTheKernelSize(t *testing.T) {
	suite := testfs.NewSuite(t, 2)
	for name, change := range map[string]func(path string) error{
		"link":  func(path string) error { return errors.Join(os.Link(path, path+".link"), os.Remove(path+".link")) },
		"chmod": func(path string) error { return os.Chmod(path, 0o644) },
	} {
		suite.RunWithTimeout("stores to remote appends beside "+name, func(t *testing.T, a, b string) {
			const recordCount = 60
			testfs.WriteFile(t, a+"/f", "")
			file := testfs.OpenFile(t, a+"/f", unix.O_RDWR)
			runBesideLoad(t, func() error {
				for size := int64(2); size <= 2*recordCount; size += 2 {
					testfs.Append(t, b+"/f", "xa")
					requireKernelSize(t, file, int(size))
					if err := useMapping(file, size, func(mapping []byte) error { return storeAndSync(mapping, int(size)-1, "s") }); err != nil {
						return err
					}
				}
				return nil
			}, func() error { return change(a + "/f") })
			testfs.RequireContent(t, b+"/f", strings.Repeat("xs", recordCount))
		})
	}

	suite.RunWithTimeout("an append beside a remote truncation", func(t *testing.T, a, b string) {
		testfs.WriteFile(t, a+"/f", "")
		appender, reader, truncator := testfs.OpenFile(t, a+"/f", unix.O_WRONLY|unix.O_APPEND), testfs.OpenFile(t, a+"/f", unix.O_RDONLY), testfs.OpenFile(t, b+"/f", unix.O_WRONLY)
		for round := range 20 {
			require.NoError(t, appender.Truncate(50000))
			testfs.RunConcurrently(t, 2, func(index int) error {
				if index == 0 {
					return errors.Join(truncator.Truncate(0), truncator.Sync())
				}
				time.Sleep(time.Duration(round) * 100 * time.Microsecond)
				_, err := appender.Write(make([]byte, 2*mib))
				return errors.Join(err, appender.Sync())
			})
			content, err := testfs.ReadDescriptor(reader)
			require.NoError(t, err)
			requireKernelSize(t, reader, len(content))
		}
	})
}

// Each node has its own counters in the header, and both append, dirty the last page, splice and change attributes.
func TestMixedPageCacheLoad(t *testing.T) {
	testfs.NewSuite(t, 2).RunWithTimeout("two nodes", func(t *testing.T, a, b string) {
		const headerBytes, appendCount = 64, 100
		record := strings.Repeat("x", 37)
		testfs.WriteFile(t, a+"/f", string(make([]byte, headerBytes))+record)
		var steps []func() error
		var appenders []*os.File
		for node, directory := range []string{a, b} {
			file := testfs.OpenFile(t, directory+"/f", unix.O_RDWR)
			header := testfs.MapFile(t, file, headerBytes, unix.MAP_SHARED)
			appenders = append(appenders, testfs.OpenFile(t, directory+"/f", unix.O_WRONLY|unix.O_APPEND))
			steps = append(steps,
				newCounterStep("stored", func(value []byte) error { return testfs.CopyInKernel(value, header[node:][:1]) },
					func(value []byte) error { return testfs.CopyInKernel(header[node:], value) }),
				newCounterStep("written", func(value []byte) error { return ignoreLength(file.ReadAt(value, int64(8+node))) },
					func(value []byte) error { return ignoreLength(file.WriteAt(value, int64(8+node))) }),
				func() error {
					info, err := file.Stat()
					if err != nil {
						return err
					}
					return useMapping(file, info.Size(), func(mapping []byte) error {
						return repeatCall(2, func(int) error { return storeAndSync(mapping, len(mapping)-1, "x") })
					})
				},
				func() error { return checkSplicedBytes(file, headerBytes) },
				func() error {
					link := fmt.Sprint(directory, "/link", node)
					return errors.Join(file.Chmod(0o600), ignoreLength(file.Seek(0, unix.SEEK_END)), ignoreLength(file.Seek(0, unix.SEEK_HOLE)),
						os.Link(directory+"/f", link), os.Remove(link))
				})
		}
		runBesideLoad(t, func() error {
			return repeatCall(appendCount, func(round int) error {
				appender := appenders[round%2]
				if err := ignoreLength(appender.WriteString(record)); err != nil || round%3 != 0 {
					return err
				}
				return appender.Sync()
			})
		}, steps...)
		require.NoError(t, errors.Join(appenders[0].Close(), appenders[1].Close()))
		content, err := os.ReadFile(b + "/f")
		require.NoError(t, err)
		testfs.RequireBytes(t, strings.Repeat(record, 1+appendCount), content[headerBytes:], "the records")
	})
}

func ignoreLength[Length int | int64](_ Length, err error) error { return err }

// newCounterStep returns a function that checks that a byte has its last value, and increments it.
func newCounterStep(name string, load, store func(value []byte) error) func() error {
	var expected byte
	return func() error {
		actual := make([]byte, 1)
		if err := load(actual); err != nil {
			return err
		} else if actual[0] != expected {
			return fmt.Errorf("the %s counter is %d, expected %d", name, actual[0], expected)
		}
		expected++
		return store([]byte{expected})
	}
}

// One node shrinks a file to which all append, and whose last page two of them store to. No byte of it is ever zero.
func TestTruncationsBesideSharedAppendsAndStores(t *testing.T) {
	testfs.NewSuite(t, 2).RunWithTimeout("two nodes", func(t *testing.T, a, b string) {
		testfs.WriteFile(t, a+"/f", "x")
		var steps []func() error
		for _, directory := range []string{a, b} {
			file, appender := testfs.OpenFile(t, directory+"/f", unix.O_RDWR), testfs.OpenFile(t, directory+"/f", unix.O_WRONLY|unix.O_APPEND)
			mapping := testfs.MapFile(t, file, 1, unix.MAP_SHARED)
			steps = append(steps,
				func() error { return errors.Join(ignoreLength(appender.WriteString("xxxxxxxxxx")), appender.Sync()) },
				func() error { return testfs.CopyInKernel(mapping, []byte("x")) },
				func() error {
					content := make([]byte, pageBytes)
					length, err := unix.Pread(int(file.Fd()), content, 0)
					if offset := bytes.IndexByte(content[:max(length, 0)], 0); offset >= 0 {
						return fmt.Errorf("the byte at offset %d of %d is zero", offset, length)
					}
					return err
				})
		}
		truncator := testfs.OpenFile(t, a+"/f", unix.O_WRONLY)
		runBesideLoad(t, func() error { return repeatCall(30, func(int) error { return truncator.Truncate(1) }) }, steps...)
	})
}
