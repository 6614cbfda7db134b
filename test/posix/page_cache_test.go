package posix

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/knownbug"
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

var errPadding = errors.New("sendfile returned bytes that the file never had")

// checkSplicedBytes returns errPadding if sendfile returns anything but "x".
func checkSplicedBytes(file *os.File, offset int64) error {
	data, err := testfs.ReadBySendfile(file, offset)
	if rest := bytes.TrimLeft(data, "x"); len(rest) > 0 {
		return fmt.Errorf("%w: %.8q at offset %d", errPadding, rest, int(offset)+len(data)-len(rest))
	}
	return err
}

func TestWritebackKeepsOtherChangesToItsPage(t *testing.T) {
	suite := testfs.NewSuite(t, 2)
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
			spliced, err := testfs.ReadBySendfile(file, 0)
			require.NoError(t, err)
			tail := ""
			if name != "msync" {
				tail = string(make([]byte, 100-len("Headerrecord")))
			}
			require.Equal(t, "Headerrecord"+tail, string(spliced))
			require.NoError(t, storeAndSync(mapping, 1, "E"))
			content, err := os.ReadFile(b + "/f")
			require.NoError(t, err)
			require.Equal(t, "HEaderrecord"+tail, string(content))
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
}

func TestSendfileReturnsNoPadding(t *testing.T) {
	suite := testfs.NewSuite(t, 2)
	for name, sizes := range map[string]struct{ truncated, written int }{"to 0": {0, 256 * kib}, "within a page": {1000, 2000}} {
		suite.RunWithTimeout("beside a remote truncation "+name, func(t *testing.T, a, b string) {
			content := bytes.Repeat([]byte("x"), sizes.written)
			testfs.WriteFile(t, a+"/f", content)
			reader, writer := testfs.OpenFile(t, a+"/f", unix.O_RDONLY), testfs.OpenFile(t, b+"/f", unix.O_WRONLY)
			runBesideLoad(t, func() error { return rewriteTail(writer, content, sizes.truncated) }, func() error { return checkSplicedBytes(reader, 0) })
		})
	}
}

// rewriteTail truncates a file with content to size, and restores it, 60 times.
func rewriteTail(writer *os.File, content []byte, size int) error {
	return repeatCall(60, func(int) error {
		return errors.Join(writer.Truncate(int64(size)), ignoreLength(writer.WriteAt(content[size:], int64(size))), writer.Sync())
	})
}

// The kernel ignores every smaller size during a fallocate without FALLOC_FL_KEEP_SIZE, and ends that call only after the
// fill of the zeroed page (fuse_file_fallocate). The node refuses that fill, and restarts the splice.
func TestSendfileBesideZeroRangeAndRemoteTruncation(t *testing.T) {
	testfs.NewSuite(t, 2).RunWithTimeout("the last page", func(t *testing.T, a, b string) {
		const headerBytes = 64
		content := bytes.Repeat([]byte("x"), 2000)
		testfs.WriteFile(t, a+"/f", content)
		file, writer := testfs.OpenFile(t, a+"/f", unix.O_RDWR), testfs.OpenFile(t, b+"/f", unix.O_WRONLY)
		require.NoError(t, testfs.CopyInKernel(make([]byte, 1), testfs.MapFile(t, file, 1, unix.MAP_SHARED)))
		runBesideLoad(t, func() error { return rewriteTail(writer, content, 1000) },
			func() error { return unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_ZERO_RANGE, 0, headerBytes) },
			func() error { return checkSplicedBytes(file, headerBytes) })
		testfs.RequireContent(t, b+"/f", append(make([]byte, headerBytes), content[headerBytes:]...))
	})
}

// As on ext4, a splice that overlaps a truncation can return zeros for the bytes that this removes. No other splice may.
func TestSendfileReturnsZerosOnlyBesideARunningTruncation(t *testing.T) {
	testfs.NewSuite(t, 2).RunWithTimeout("beside loads and ZERO_RANGE", func(t *testing.T, a, b string) {
		const headerBytes, truncatedSize = 64, 1000
		content := bytes.Repeat([]byte("x"), 2000)
		testfs.WriteFile(t, a+"/f", content)
		file, writer := testfs.OpenFile(t, a+"/f", unix.O_RDWR), testfs.OpenFile(t, b+"/f", unix.O_WRONLY)
		mapping := testfs.MapFile(t, file, 1, unix.MAP_SHARED)
		var startedCount, finishedCount, spliceCount, paddedCount atomic.Int64
		runBesideLoad(t, func() error {
			return repeatCall(60, func(int) error {
				startedCount.Add(1)
				err := writer.Truncate(truncatedSize)
				finishedCount.Add(1)
				return errors.Join(err, ignoreLength(writer.WriteAt(content[truncatedSize:], truncatedSize)), writer.Sync())
			})
		},
			func() error { return unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_ZERO_RANGE, 0, headerBytes) },
			func() error { return testfs.CopyInKernel(make([]byte, 1), mapping) },
			func() error {
				earlierCount := finishedCount.Load()
				data, err := testfs.ReadBySendfile(file, headerBytes)
				spliceCount.Add(1)
				if index := bytes.IndexByte(data, 0); index >= 0 && (headerBytes+index < truncatedSize || startedCount.Load() == earlierCount) {
					return fmt.Errorf("%w: a zero at offset %d after %d truncations", errPadding, headerBytes+index, earlierCount)
				} else if index >= 0 {
					paddedCount.Add(1)
				}
				return err
			})
		require.Positive(t, spliceCount.Load())
		t.Logf("%d of %d splices returned zeros", paddedCount.Load(), spliceCount.Load())
	})
}

func TestLateWriteReplyKeepsTheKernelSize(t *testing.T) {
	suite := testfs.NewSuite(t, 2)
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
		var paddingErrors [2][]error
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
				func() error {
					err := checkSplicedBytes(file, headerBytes)
					if errors.Is(err, errPadding) {
						paddingErrors[node], err = append(paddingErrors[node], err), nil
					}
					return err
				},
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
		// filemap_splice_read reads the size after it has taken a page, which an append can replace while that thread is preempted.
		knownbug.ExpectRareViolations(t, "W8", `never had: "\\x00`, 1, slices.Concat(paddingErrors[:]...))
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
	suite := testfs.NewSuite(t, 2)
	suite.RunWithTimeout("two nodes", func(t *testing.T, a, b string) {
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

// After the reply, the kernel zeroes the punched range in its page cache, for which it waits for a running fill.
func TestPunchedRangeKeepsALaterRemoteWrite(t *testing.T) {
	testfs.NewSuite(t, 2).RunWithTimeout("beside stores to its page", func(t *testing.T, a, b string) {
		const roundCount = 60
		testfs.WriteFile(t, a+"/f", bytes.Repeat([]byte("o"), 1+roundCount))
		local, remote := testfs.OpenFile(t, a+"/f", unix.O_RDWR), testfs.OpenFile(t, b+"/f", unix.O_RDWR)
		mapping := testfs.MapFile(t, local, 1, unix.MAP_SHARED)
		runBesideLoad(t, func() error {
			for offset := int64(1); offset <= roundCount; offset++ {
				testfs.RunConcurrently(t, 2, func(index int) (err error) {
					if index == 0 {
						return unix.Fallocate(int(local.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, 1)
					}
					for current := []byte("o"); current[0] != 0 && err == nil; {
						err = errors.Join(ignoreLength(remote.WriteAt([]byte("x"), 0)), ignoreLength(remote.ReadAt(current, offset)))
					}
					return errors.Join(err, ignoreLength(remote.WriteAt([]byte("x"), offset)))
				})
			}
			return remote.Sync()
		}, func() error { return testfs.CopyInKernel(mapping, []byte("x")) })
		testfs.RequireContent(t, b+"/f", strings.Repeat("x", 1+roundCount))
	})
}
