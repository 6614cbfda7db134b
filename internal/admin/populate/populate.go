// Package populate fills a volume with empty or tiny files through the file system's own operations,
// without FUSE, so that other measurements can run on a volume of realistic size.
package populate

import (
	"bytes"
	"context"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/leasefs/leasefs/internal/admin/headless"
	"github.com/leasefs/leasefs/internal/meta"
)

// fanOut is the number of files in a directory, and of directories in a group.
const fanOut = 1000

// Options describe the files. File number i is at /Name/i÷1,000,000/i÷1,000/i, with each component
// padded with zeros: /Name/0001/0001234/0001234567.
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
	for index := int64(0); index*fanOut*fanOut < options.FileCount; index++ {
		number, err := nodes[0].MakeDirectory(ctx, root, fmt.Sprintf("%04d", index))
		if err != nil {
			return err
		}
		r.groups = append(r.groups, number)
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, node := range nodes {
		jobs := make(chan job, fanOut)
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
		first, end := directoryIndex*fanOut, min((directoryIndex+1)*fanOut, r.FileCount)
		if first >= end {
			return nil
		}
		parent, err := node.MakeDirectory(ctx, r.groups[directoryIndex/fanOut], fmt.Sprintf("%07d", directoryIndex))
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
		name := fmt.Sprintf("%010d", next.index)
		var content []byte
		if r.DataInterval > 0 && next.index%r.DataInterval == 0 {
			content = bytes.Repeat([]byte(name), int(r.FileSize)/len(name)+1)[:r.FileSize]
		}
		if _, err := node.CreateFile(ctx, next.parent, name, content); err != nil {
			return fmt.Errorf("create file %s: %w", name, err)
		}
	}
	return nil
}
