package vfs_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/internal/vfs/pageset"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

// linkedMapping is a file of two pages. reader has the first in its kernel, and has kept it through a link by other.
type linkedMapping struct {
	reader, other *vfs.FileSystem
	kernel        *pageCacheKernel
	input         *vfs.Handle
	inode         uint64
}

func startLinkedMapping(t *testing.T) *linkedMapping {
	v, ctx, m := memvolume.Format(t, 4), t.Context(), &linkedMapping{kernel: new(pageCacheKernel)}
	m.kernel.size.Store(2 * pageset.PageBytes)
	m.reader, m.other = startNodeWithKernel(t, v, nil, m.kernel), startNode(t, v, nil)
	output, inode := createFile(t, m.other, "reference")
	require.NoError(t, output.Write(ctx, 0, make([]byte, 2*pageset.PageBytes), vfs.WriteOptions{}))
	require.NoError(t, output.Flush(ctx, 0))
	output.Close()
	time.Sleep(lockExpiryDelay)
	m.input, m.inode = openFile(t, m.reader, inode, vfs.OpenOptions{}), inode
	m.fillPage(t, 0)
	m.kernel.invalidationCount.Store(0)
	m.link(t, m.other, "first")
	m.requireKeptPages(t, 2)
	return m
}

func (m *linkedMapping) fillPage(t *testing.T, index uint64) {
	_, err := m.input.ReadPages(t.Context(), index*pageset.PageBytes, make([]byte, pageset.PageBytes))
	require.NoError(t, err)
}

func (m *linkedMapping) link(t *testing.T, fs *vfs.FileSystem, name string) {
	_, err := fs.Link(t.Context(), m.inode, meta.RootInode, name)
	require.NoError(t, err)
}

func (m *linkedMapping) remove(t *testing.T, name string) {
	require.NoError(t, m.other.Remove(t.Context(), meta.RootInode, name, false))
}

func (m *linkedMapping) requireKeptPages(t *testing.T, expectedLinks uint32) {
	t.Helper()
	attributes, err := m.reader.GetAttributes(t.Context(), m.inode)
	require.NoError(t, err)
	require.Equal(t, expectedLinks, attributes.Links)
	require.Zero(t, m.kernel.invalidationCount.Load())
}

func TestReadOnlyPagesOutlastLinksAndUnlinks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := startLinkedMapping(t)
		stalledLink := vfs.Scope{Inode: m.inode, Target: vfs.Name{Parent: meta.RootInode, Name: "under the content lock"}}
		require.NoError(t, m.other.Reserve(t.Context(), stalledLink))
		m.link(t, m.other, stalledLink.Target.Name)
		m.requireKeptPages(t, 3)
		m.link(t, m.reader, "own")
		m.requireKeptPages(t, 4)
		m.fillPage(t, 1)
		m.remove(t, "first")
		m.requireKeptPages(t, 3)
		requireContent(t, openFile(t, m.other, m.inode, vfs.OpenOptions{}), 0, make([]byte, 2*pageset.PageBytes))
		time.Sleep(lockExpiryDelay)
		m.requireKeptPages(t, 3)
	})
}

func TestReadOnlyPagesOutlastAStalledUnlink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, name := startLinkedMapping(t), vfs.Name{Parent: meta.RootInode, Name: "first"}
		require.NoError(t, m.other.Reserve(t.Context(), vfs.Scope{Source: name, Target: name}))
		m.remove(t, name.Name)
		m.requireKeptPages(t, 1)
	})
}

func TestPagesUnderAContentLockAreDroppedBeforeAChange(t *testing.T) {
	for name, change := range map[string]func(*testing.T, *linkedMapping){
		"remote write": func(t *testing.T, m *linkedMapping) {
			require.NoError(t, openFile(t, m.other, m.inode, writable).Write(t.Context(), 0, []byte("new"), vfs.WriteOptions{}))
		},
		"remote write after a fill": func(t *testing.T, m *linkedMapping) {
			m.fillPage(t, 1)
			require.NoError(t, openFile(t, m.other, m.inode, writable).Write(t.Context(), 0, []byte("new"), vfs.WriteOptions{}))
		},
		"remote write after a reservation for a link": func(t *testing.T, m *linkedMapping) {
			output := openFile(t, m.other, m.inode, writable)
			require.NoError(t, m.other.Reserve(t.Context(), vfs.Scope{Inode: m.inode, Target: vfs.Name{Parent: meta.RootInode, Name: "second"}}))
			require.NoError(t, output.Write(t.Context(), 0, []byte("new"), vfs.WriteOptions{}))
		},
		"remote truncation": func(t *testing.T, m *linkedMapping) {
			_, err := m.other.SetAttributes(t.Context(), m.inode, vfs.AttributeChange{Size: new(uint64(0))})
			require.NoError(t, err)
		},
		"removal of the last name": func(t *testing.T, m *linkedMapping) {
			m.remove(t, "first")
			m.requireKeptPages(t, 1)
			m.remove(t, "reference")
		},
		"local writable open": func(t *testing.T, m *linkedMapping) { openFile(t, m.reader, m.inode, writable) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				m := startLinkedMapping(t)
				change(t, m)
				require.NotZero(t, m.kernel.invalidationCount.Load())
			})
		})
	}
}
