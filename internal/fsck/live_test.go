package fsck_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/leasefs/leasefs/internal/admin/headless"
	"github.com/leasefs/leasefs/internal/fsck"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/admin/testvolume"
	"github.com/leasefs/leasefs/test/harness"
)

// slowBackend delays each read, so that the scans of a small volume are far apart in time.
type slowBackend struct {
	kv.Backend
	store  pb.KVClient
	mutex  sync.Mutex
	random *rand.Rand
}

func (b *slowBackend) Txn(ctx context.Context, encoded []byte, _ time.Duration) ([]byte, error) {
	b.mutex.Lock()
	delay := time.Duration(b.random.ExpFloat64() * float64(10*time.Millisecond))
	if b.random.IntN(60) == 0 {
		delay = 2 * time.Second // Long enough for freed blocks to be reused.
	}
	b.mutex.Unlock()
	time.Sleep(delay)
	request := &pb.TxnRequest{}
	if err := proto.Unmarshal(encoded, request); err != nil {
		return nil, err
	}
	response, err := b.store.Txn(context.WithoutCancel(ctx), request)
	if err != nil {
		return nil, err
	}
	return proto.Marshal(response)
}

func (*slowBackend) Reroute(context.Context) {}
func (*slowBackend) NoteTerm(uint64)         {}
func (*slowBackend) Close()                  {}

func connectSlowly(t *testing.T, config kv.Config, seed uint64) *kv.Client {
	connection, err := kv.DialEndpoint(config, config.Endpoints[0])
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, connection.Close()) })
	client := kv.NewClient(&slowBackend{store: pb.NewKVClient(connection), random: rand.New(rand.NewPCG(seed, 0))}, config.Volume)
	t.Cleanup(client.Close)
	return client
}

// mutator makes random changes to a few names, most of which fail with an errno.
type mutator struct {
	*headless.Node
	random *rand.Rand
}

func (m mutator) pickDirectory(ctx context.Context) uint64 {
	number := uint64(meta.RootInode)
	for range m.random.IntN(4) {
		if child, err := m.Lookup(ctx, number, m.pickName("directory")); err == nil {
			number = child.Inode
		}
	}
	return number
}

func (m mutator) pickName(prefix string) string { return fmt.Sprint(prefix, m.random.IntN(2)) }

func (m mutator) changeNamespace(ctx context.Context) (err error) {
	parent, other := m.pickDirectory(ctx), m.pickDirectory(ctx)
	switch m.random.IntN(8) {
	case 0:
		_, err = m.MakeDirectory(ctx, parent, m.pickName("directory"))
	case 1:
		err = m.Remove(ctx, parent, m.pickName("directory"), true)
	case 2:
		err = m.Rename(ctx, parent, m.pickName("directory"), other, m.pickName("directory"), vfs.RenameMode(m.random.IntN(3)))
	case 3, 4:
		_, err = m.CreateFile(ctx, parent, m.pickName("file"), testvolume.BuildContent(fmt.Sprint(m.random.Uint64()), m.random.IntN(100_000)))
	case 5:
		err = m.Remove(ctx, parent, m.pickName("file"), false)
	case 6:
		err = m.Rename(ctx, parent, m.pickName("file"), other, m.pickName("file"), vfs.RenameReplace)
	default:
		var file vfs.Attributes
		if file, err = m.Lookup(ctx, parent, m.pickName("file")); err == nil {
			_, err = m.Link(ctx, file.Inode, other, m.pickName("file"))
		}
	}
	return err
}

func (m mutator) changeFile(ctx context.Context, number uint64, isAppend bool) error {
	offset := m.random.Uint64N(3 * meta.ExtentBlockSize)
	if !isAppend && m.random.IntN(4) == 0 {
		_, err := m.SetAttributes(ctx, number, vfs.AttributeChange{Size: &offset})
		return err
	}
	handle, err := m.Open(ctx, number, vfs.OpenOptions{IsWritable: true})
	if err != nil {
		return err
	}
	defer handle.Close()
	return handle.Write(ctx, offset, []byte(fmt.Sprint(offset)), vfs.WriteOptions{IsAppend: isAppend, IsSynchronous: true})
}

// runUnderLoad calls check while two members change names, extents and appends.
func runUnderLoad(t *testing.T, v *volume, check func()) {
	var successCount atomic.Int64
	v.Use(func(first *headless.Node) {
		v.Use(func(second *headless.Node) {
			overwritten, err := first.CreateFile(t.Context(), meta.RootInode, "overwritten", nil)
			require.NoError(t, err)
			appended, err := first.CreateFile(t.Context(), meta.RootInode, "appended", nil)
			require.NoError(t, err)
			var isDone atomic.Bool
			var workers errgroup.Group
			defer func() {
				isDone.Store(true)
				require.NoError(t, workers.Wait())
			}()
			for index := range uint64(8) {
				m := mutator{[]*headless.Node{first, second}[index%2], rand.New(rand.NewPCG(index, 1))}
				workers.Go(func() (err error) {
					for errno := syscall.Errno(0); !isDone.Load() && (err == nil || errors.As(err, &errno)); time.Sleep(time.Millisecond) {
						if index < 4 {
							err = m.changeNamespace(t.Context())
						} else if index < 6 {
							err = m.changeFile(t.Context(), overwritten, false)
						} else {
							err = m.changeFile(t.Context(), appended, true)
						}
						if err == nil {
							successCount.Add(1)
						}
					}
					if isDone.Load() {
						return nil
					}
					return err
				})
			}
			harness.WaitUntil(t, "the load has made 100 changes", func() bool { return successCount.Load() >= 100 })
			check()
		})
	})
}

func TestLiveVolumeHasNoFalseViolation(t *testing.T) {
	t.Parallel()
	v := testvolume.Format(t, testvolume.StartStore(t, ""), 128<<20)
	runUnderLoad(t, v, func() {
		var checkers errgroup.Group
		for seed := range uint64(12) {
			client := connectSlowly(t, v.Config, seed)
			checkers.Go(func() error {
				for start := time.Now(); time.Since(start) < 8*time.Second; {
					report, err := fsck.Check(t.Context(), client, v.Device, fsck.Options{Checksums: true})
					if err := errors.Join(err, report.Err()); err != nil {
						return err
					}
				}
				return nil
			})
		}
		require.NoError(t, checkers.Wait())
	})
	report := v.Check()
	require.Empty(t, report.Violations)
	require.Zero(t, report.UndecidedBlocks)
}

func TestLiveVolumeShowsTrueViolations(t *testing.T) {
	t.Parallel()
	v := testvolume.Format(t, testvolume.StartStore(t, ""), 128<<20)
	v.Use(func(member *headless.Node) {
		for _, name := range []string{"unreachable", "dangling", "original"} {
			_, err := member.CreateFile(t.Context(), meta.RootInode, name, []byte(name))
			require.NoError(t, err)
		}
	})
	v.EditInode("/unreachable", func(inode *meta.Inode) {
		inode.FirstExtentBlock, inode.Size = v.GetInode("/original").FirstExtentBlock, 8
	})
	deleteEntries("/unreachable")(v)
	deleteKeyOf(meta.ClassInode, "/dangling")(v)
	runUnderLoad(t, v, func() {
		report, err := fsck.Check(t.Context(), connectSlowly(t, v.Config, 1), nil, fsck.Options{})
		require.NoError(t, err)
		require.True(t, hasViolation(report.Violations, fsck.KindUnreachable, "/unreachable"))
		require.True(t, hasViolation(report.Violations, fsck.KindDanglingEntry, "/dangling"))
		require.True(t, hasViolation(report.Violations, fsck.KindOverlap, "/original"))
		require.True(t, hasViolation(report.Violations, fsck.KindLeak, "") || report.UndecidedBlocks >= 2, "report: %+v", report)
	})
}
