// Package fsck checks a volume while nodes use it, and repairs one that has no members.
//
// The store cannot be read at a past revision, so a scan is not a snapshot and only yields suspects.
// A violation is reported only if one atomic read shows it, or if unchanged revisions prove that its
// records existed together. Records that are written during the check may go unchecked.
//
// Memory is one bit for each block of a used area, a few words for each directory and each file with
// more than one extent block, and a fixed table of sums. It does not grow with the number of small files.
//
// Lock order: spacePass.mutex, then collector.mutex. No other two mutexes of this package are held together.
package fsck

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/leasefs/leasefs/internal/chunkio"
	"github.com/leasefs/leasefs/internal/fence"
	"github.com/leasefs/leasefs/internal/fsck/records"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/wait"
)

const (
	// Passes after the second only decide blocks in busy areas, so they run only if they are short.
	maxPassCount         = 5
	maxExtraPassDuration = 2 * time.Second
	extraPassDelay       = 500 * time.Millisecond
)

// Options modify Check and Repair.
type Options struct {
	// Checksums also reads all file data from the disk and verifies it.
	Checksums bool
	// Progress, if set, is called concurrently with the number of keys or bytes that were just checked.
	Progress func(phase string, count int)
	// GetFence returns the fence method and node name with which a repair attaches to the disk. Only a repair that
	// copies chunks calls it. The caller closes the method.
	GetFence func() (method fence.Method, nodeName string, err error)
}

// checker is the state of one Check.
type checker struct {
	client   *kv.Client
	options  Options
	findings *collector
	accounts accountSums

	fileCount, directoryCount atomic.Uint64
}

// Check returns the violations in the volume of client. An error means that the check did not
// finish. device may be nil unless options.Checksums is set.
func Check(ctx context.Context, client *kv.Client, device chunkio.Disk, options Options) (Report, error) {
	if options.Progress == nil {
		options.Progress = func(string, int) {}
	}
	c := &checker{client: client, options: options, findings: newCollector()}
	var report Report
	if err := c.checkMetadataAndUsage(ctx, &report); err != nil {
		return Report{}, err
	}
	volume, _, err := meta.ReadVolume(ctx, client)
	if err != nil {
		return Report{}, err
	}
	if options.Checksums {
		device := chunkio.RestrictReads(device, volume)
		var failedRuns []meta.Run
		if report.VerifiedBytes, failedRuns, err = verifyData(ctx, client, device, c.findings, ScrubOptions{Progress: options.Progress}); err != nil {
			return Report{}, err
		} else if err := c.verifySnapshots(ctx, device, failedRuns, &report); err != nil {
			return Report{}, err
		}
	}
	if report.PendingWork, err = CountPendingWork(ctx, client); err != nil {
		return Report{}, err
	}
	err = c.findings.complete(ctx, client, &report.Findings)
	return report, err
}

func (c *checker) checkMetadata(ctx context.Context, report *Report) error {
	if err := c.checkControlKeys(ctx); err != nil {
		return err
	}
	names, files := newNamespace(c), newFileChecker(c)
	var space *spacePass
	for number := 1; number <= maxPassCount; number++ {
		start := time.Now()
		p := &pass{checker: c, number: number, names: names, files: files}
		var err error
		if space, err = startSpacePass(ctx, c, space); err != nil {
			return err
		}
		p.space, p.revision = space, space.revision
		if err := p.run(ctx); err != nil {
			return err
		}
		if number == 1 {
			report.Totals = Totals{c.fileCount.Load(), c.directoryCount.Load(), space.referencedBlocks.Load()}
			report.SnapshotBlocks = space.holdTotals.HeldBlocks
			if err := c.checkSnapshots(ctx, space.volume, report); err != nil {
				return err
			}
		}
		report.UndecidedBlocks = space.undecided.countBlocks()
		switch {
		case number == 1 && (names.hasSuspects() || len(space.conflicts.bitmaps) > 0):
		case report.UndecidedBlocks == 0 || time.Since(start) > maxExtraPassDuration:
			return nil
		default:
			if err := wait.Sleep(ctx, extraPassDelay); err != nil {
				return err
			}
		}
	}
	return nil
}

// pass is one scan of the volume. The first checks each file and finds suspects, the second
// confirms them, and later ones only track space.
type pass struct {
	*checker
	number int
	// revision precedes the scan. All scanned pairs that are no newer existed together at revision.
	revision int64

	names *namespace
	files *fileChecker
	space *spacePass
}

func (p *pass) run(ctx context.Context) error {
	group, scanContext := errgroup.WithContext(ctx)
	startScan := func(class meta.Class, visit func(context.Context, []kv.Pair) error) {
		group.Go(func() error {
			return records.Scan(scanContext, p.client, kv.List(class.Key()), func(pairs []kv.Pair) error {
				p.options.Progress(fmt.Sprintf("pass %d: keys", p.number), len(pairs))
				return visit(scanContext, pairs)
			})
		})
	}
	startScan(meta.ClassInode, p.visitInodes)
	startScan(meta.ClassExtentBlock, p.visitExtents)
	startScan(meta.ClassAppend, p.visitExtents)
	if p.number == 1 || (p.number == 2 && p.names.hasSuspects()) {
		startScan(meta.ClassEntry, p.visitEntries)
	}
	if p.number == 1 {
		for _, class := range []meta.Class{meta.ClassDirectoryTime, meta.ClassLateChange, meta.ClassOrphan, meta.ClassAppendGate, meta.ClassCompactionOwner, meta.ClassSpilledRange} {
			startScan(class, p.files.checkOwners)
		}
	}
	err := group.Wait()
	if err == nil && p.number == 1 {
		err = p.names.checkTree(ctx)
	} else if err == nil && p.number == 2 {
		err = p.names.confirmLinkCounts(ctx, p.revision)
	}
	if err != nil {
		return err
	}
	return p.space.finish(ctx)
}

func (p *pass) visitInodes(ctx context.Context, pairs []kv.Pair) error {
	inodes := make([]*meta.Inode, 0, len(pairs))
	for _, pair := range pairs {
		if !p.checkKeyLength(pair.Key, 1) {
			continue
		}
		inode, err := meta.DecodeInode(pair)
		if err != nil {
			p.findings.addForKey(KindCorruptRecord, pair.Key, err.Error())
			continue
		}
		inodes = append(inodes, inode)
		p.space.addReferences(pair, inode.FirstExtentBlock)
	}
	switch p.number {
	case 1:
		p.names.addInodes(inodes, p.revision)
		p.accounts.addInodes(inodes)
		return p.files.checkInodes(ctx, inodes, p.revision, p.space.lastIncarnation)
	case 2:
		return p.names.confirmInodes(ctx, inodes)
	}
	return nil
}

func (p *pass) visitExtents(ctx context.Context, pairs []kv.Pair) error {
	for _, pair := range pairs {
		if chunks, err := records.DecodeChunks(pair); err != nil {
			p.findings.addForKey(KindCorruptRecord, pair.Key, err.Error())
		} else {
			p.space.addReferences(pair, chunks)
		}
	}
	if p.number > 1 {
		return nil
	}
	return p.files.checkOwners(ctx, pairs)
}

func (p *pass) visitEntries(ctx context.Context, pairs []kv.Pair) error {
	if p.number == 1 {
		return p.names.addEntries(ctx, pairs, p.revision)
	}
	return p.names.confirmEntries(ctx, pairs)
}

// checkKeyLength reports whether key has numberCount numbers, and adds a violation if not.
func (c *checker) checkKeyLength(key string, numberCount int) bool {
	isValid := len(key) == 1+8*numberCount
	if !isValid {
		c.findings.add(KindCorruptRecord, key, 0, fmt.Sprintf("key %q has %d bytes, expected %d", key, len(key), 1+8*numberCount))
	}
	return isValid
}
