// Package populate fills a volume with empty or tiny files through the file system's own operations,
// without FUSE, so that other measurements can run on a volume of realistic size.
package populate

import (
	"context"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/leasefs/leasefs/internal/admin/headless"
	"github.com/leasefs/leasefs/internal/admin/populate/layout"
	"github.com/leasefs/leasefs/internal/meta"
)

// Options describe the files, which are below /Name as package layout defines.
type Options struct {
	Name      string
	FileCount int64
	// A file whose number is a multiple of DataInterval has FileSize bytes, which repeat its name.
	// The other files are empty. With 0, all are.
	DataInterval, FileSize int64
	WorkersPerNode         int
	// Progress is called concurrently with the number of files that were just started.
	Progress func(fileCount int)
}

type job struct {
	parent uint64
	index  int64
}

type run struct {
	Options
	groups        []uint64
	nextDirectory atomic.Int64
}

// Run creates the files. Each node fills one directory at a time, so that a transaction has few
// directory times to write.
func Run(ctx context.Context, nodes []*headless.Node, options Options) error {
	r := &run{Options: options}
	root, err := nodes[0].MakeDirectory(ctx, meta.RootInode, options.Name)
	if err != nil {
		return fmt.Errorf("create directory %q: %w", options.Name, err)
	}
	for index := int64(0); index*layout.FanOut*layout.FanOut < options.FileCount; index++ {
		number, err := nodes[0].MakeDirectory(ctx, root, layout.GetGroupName(index))
		if err != nil {
			return err
		}
		r.groups = append(r.groups, number)
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, node := range nodes {
		jobs := make(chan job, layout.FanOut)
		group.Go(func() error { return r.produceJobs(ctx, node, jobs) })
		for range options.WorkersPerNode {
			group.Go(func() error { return r.createFiles(ctx, node, jobs) })
		}
	}
	return group.Wait()
}

func (r *run) produceJobs(ctx context.Context, node *headless.Node, jobs chan<- job) error {
	defer close(jobs)
	for {
		directoryIndex := r.nextDirectory.Add(1) - 1
		first, end := directoryIndex*layout.FanOut, min((directoryIndex+1)*layout.FanOut, r.FileCount)
		if first >= end {
			return nil
		}
		parent, err := node.MakeDirectory(ctx, r.groups[directoryIndex/layout.FanOut], layout.GetDirectoryName(directoryIndex))
		if err != nil {
			return err
		}
		for index := first; index < end; index++ {
			select {
			case jobs <- job{parent, index}:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		r.Progress(int(end - first))
	}
}

func (r *run) createFiles(ctx context.Context, node *headless.Node, jobs <-chan job) error {
	for next := range jobs {
		name := layout.GetFileName(next.index)
		var content []byte
		if r.DataInterval > 0 && next.index%r.DataInterval == 0 {
			content = layout.GetContent(next.index, r.FileSize)
		}
		if _, err := node.CreateFile(ctx, next.parent, name, content); err != nil {
			return fmt.Errorf("create file %s: %w", name, err)
		}
	}
	return nil
}
