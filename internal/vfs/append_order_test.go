package vfs_test

import (
	"bytes"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/internal/vfs/acl"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

const changerPID = 1

// appendedFile is a file with the content "head", to which another node has appended "RECORD" without saving that.
type appendedFile struct {
	*accessedFile
	changer, appender *vfs.Handle
}

func runAfterBufferedAppend(t *testing.T, name string, testCase func(t *testing.T, f *appendedFile)) {
	t.Run(name, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			v := memvolume.Format(t, 8)
			f := &appendedFile{accessedFile: &accessedFile{t: t, volume: v, writer: startNode(t, v, nil), reader: startNode(t, v, nil)}}
			changer, file, err := f.writer.Create(t.Context(), describeFile("file"), vfs.OpenOptions{IsWritable: true, PID: changerPID})
			require.NoError(t, err)
			f.changer, f.inode = changer, file.Inode
			f.write(0, "head")
			f.appender = openFile(t, f.reader, f.inode, vfs.OpenOptions{IsWritable: true, IsAppend: true})
			f.append("RECORD")
			require.Zero(t, v.CountKeys(meta.ClassAppend), "the append must be buffered")
			require.EqualValues(t, 4, f.getStoredRecord().Size)
			testCase(t, f)
		})
	})
}

func (f *appendedFile) write(offset uint64, text string) {
	require.NoError(f.t, f.changer.Write(f.t.Context(), offset, []byte(text), vfs.WriteOptions{}))
}

func (f *appendedFile) append(text string) {
	require.NoError(f.t, f.appender.Write(f.t.Context(), 0, []byte(text), vfs.WriteOptions{IsAppend: true}))
}

// saveAndRead returns the content, with a dot for each zero.
func (f *appendedFile) saveAndRead() string {
	require.NoError(f.t, f.changer.Flush(f.t.Context(), 1))
	require.NoError(f.t, f.appender.Flush(f.t.Context(), 1))
	time.Sleep(10 * time.Second) // The compaction runs in simulated time.
	content := make([]byte, 100)
	length, err := f.changer.Read(f.t.Context(), 0, content)
	require.NoError(f.t, err)
	return string(bytes.ReplaceAll(content[:length], []byte{0}, []byte(".")))
}

func TestChangesFollowAnotherNodesBufferedAppend(t *testing.T) {
	runAfterBufferedAppend(t, "writes and appends in turn", func(t *testing.T, f *appendedFile) {
		expected := "headRECORD"
		for _, delay := range []time.Duration{0, 0, 700 * time.Millisecond, 0, 1500 * time.Millisecond, 5 * time.Second, 0} {
			f.write(uint64(len(expected)), "w")
			time.Sleep(delay)
			f.append("A")
			expected += "wA"
		}
		require.Equal(t, expected, f.saveAndRead())
	})
	runAfterBufferedAppend(t, "a write after an overwrite has taken the lock", func(t *testing.T, f *appendedFile) {
		start := time.Now()
		f.write(0, "HEAD")
		require.Less(t, time.Since(start), 100*time.Millisecond)
		f.append("2")
		f.write(11, "tail")
		require.Equal(t, "HEADRECORD2tail", f.saveAndRead())
	})
	runAfterBufferedAppend(t, "an idle appender delays no write", func(t *testing.T, f *appendedFile) {
		require.NoError(t, f.appender.Flush(t.Context(), 1))
		f.append("2") // Its appender key now stands for the unfinished handle.
		time.Sleep(1500 * time.Millisecond)
		require.NotZero(t, f.volume.CountKeys(meta.ClassAppender))
		start := time.Now()
		f.write(11, "t")
		require.Less(t, time.Since(start), 100*time.Millisecond)
		f.append("A") // Its node may still remember shared append mode.
		f.write(13, "u")
		require.Equal(t, "headRECORD2tAu", f.saveAndRead())
	})
	runAfterBufferedAppend(t, "a write in pieces", func(t *testing.T, f *appendedFile) {
		require.NoError(t, f.changer.Write(t.Context(), 0, []byte("HE"), vfs.WriteOptions{Call: vfs.AppendCall{ID: 1, Length: 6}}))
		require.NoError(t, f.changer.Write(t.Context(), 2, []byte("ADre"), vfs.WriteOptions{Call: vfs.AppendCall{ID: 1, Length: 4}}))
		require.Equal(t, "HEADreCORD", f.saveAndRead())
	})
	runAfterBufferedAppend(t, "fallocate", func(t *testing.T, f *appendedFile) {
		require.NoError(t, f.changer.Allocate(t.Context(), 0, 12, vfs.AllocateOptions{}))
		require.Equal(t, "headRECORD..", f.saveAndRead())
	})
	runAfterBufferedAppend(t, "a hole", func(t *testing.T, f *appendedFile) {
		require.NoError(t, f.changer.Allocate(t.Context(), 2, 4, vfs.AllocateOptions{KeepsSize: true, Zeroes: true, Releases: true}))
		require.Equal(t, "he....CORD", f.saveAndRead())
	})
	for name, hasLock := range map[string]bool{"": false, " under the lock": true} {
		runAttributeCase := func(attribute string, change func(*appendedFile), isKept func(*meta.Inode) bool) {
			runAfterBufferedAppend(t, attribute+name, func(t *testing.T, f *appendedFile) {
				if hasLock {
					f.write(0, "head")
				}
				change(f)
				require.Equal(t, "headRECORD", f.saveAndRead())
				require.True(t, isKept(f.getStoredRecord()))
			})
		}
		caller := vfs.Caller{PID: changerPID}
		runAttributeCase("the modification time", func(f *appendedFile) {
			f.change(f.writer, vfs.AttributeChange{Caller: caller, ModifyTime: new(int64(1000))})
		},
			func(record *meta.Inode) bool { return record.ModifyTime == 1000 })
		runAttributeCase("setuid", func(f *appendedFile) {
			f.change(f.writer, vfs.AttributeChange{Caller: caller, Mode: new(uint32(0o4755))})
		},
			func(record *meta.Inode) bool { return record.Mode&syscall.S_ISUID != 0 })
		runAttributeCase("capabilities", func(f *appendedFile) {
			require.NoError(f.t, f.writer.SetXattr(f.t.Context(), f.inode, vfs.XattrChange{Xattr: meta.Xattr{Name: acl.CapabilityXattr, Value: "capabilities"}}))
		}, acl.HasPrivileges)
	}
}
