package fsck

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/leasefs/leasefs/internal/chunkio"
	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/fsck/records"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

const (
	// DataPhase is the phase whose progress is counted in bytes.
	DataPhase = "data"

	scrubConcurrency = 32
	chunksPerRead    = 16

	maxVerifyAttempts  = 8
	sightingsForDamage = 5
)

// ScrubOptions modify Scrub.
type ScrubOptions struct {
	// BytesPerSecond limits the disk reads. 0 means no limit.
	BytesPerSecond int64
	// Progress is as in Options.
	Progress func(phase string, count int)
}

// ScrubReport is the result of a Scrub.
type ScrubReport struct {
	Findings
	VerifiedBytes uint64 `json:"verified_bytes"`
}

// Scrub reads all file data of a live volume, and reports each file with a chunk that cannot be read
// or does not match its checksum.
func Scrub(ctx context.Context, client *kv.Client, device chunkio.Disk, options ScrubOptions) (report ScrubReport, err error) {
	findings := newCollector()
	if report.VerifiedBytes, err = verifyData(ctx, client, device, findings, options); err == nil {
		err = findings.complete(ctx, client, &report.Findings)
	}
	return report, err
}

type scrubber struct {
	client        *kv.Client
	device        chunkio.Disk
	findings      *collector
	progress      func(phase string, count int)
	limiter       *rate.Limiter
	verifiedBytes atomic.Uint64
}

func verifyData(ctx context.Context, client *kv.Client, device chunkio.Disk, findings *collector, options ScrubOptions) (uint64, error) {
	s := &scrubber{client: client, device: device, findings: findings, progress: options.Progress, limiter: rate.NewLimiter(rate.Inf, 0)}
	if options.BytesPerSecond > 0 {
		s.limiter = rate.NewLimiter(rate.Limit(options.BytesPerSecond), chunksPerRead*meta.ChunkSize)
	}
	for _, class := range []meta.Class{meta.ClassAppend, meta.ClassExtentBlock, meta.ClassInode} {
		readers, readContext := errgroup.WithContext(ctx)
		readers.SetLimit(scrubConcurrency)
		scanErr := records.ScanEach(readContext, client, kv.List(class.Key()), func(pair kv.Pair) error {
			if chunks, err := records.DecodeChunks(pair); err != nil || len(chunks) > 0 {
				readers.Go(func() error { return s.verifyPair(readContext, pair) })
			}
			return nil
		})
		if err := cmp.Or(readers.Wait(), scanErr); err != nil {
			return 0, err
		}
	}
	return s.verifiedBytes.Load(), nil
}

// verifyPair reports damage if the pair is unchanged after the read, because its blocks may otherwise
// have been reused. For a pair that keeps changing, it takes the same damage in several versions.
func (s *scrubber) verifyPair(ctx context.Context, pair kv.Pair) error {
	sightingCounts := map[string]int{}
	for attempt := 0; attempt < maxVerifyAttempts && pair.Exists(); attempt++ {
		chunks, err := records.DecodeChunks(pair)
		if err != nil {
			s.findings.addForKey(KindCorruptRecord, pair.Key, err.Error())
			return nil
		}
		damage, err := s.describeDamage(ctx, pair.Key, chunks)
		if damage == "" || err != nil {
			return err
		}
		current, err := s.client.ReadKey(ctx, pair.Key)
		if sightingCounts[damage]++; err != nil {
			return err
		} else if current.ModRevision == pair.ModRevision || sightingCounts[damage] == sightingsForDamage {
			s.findings.addForKey(KindDamagedData, pair.Key, damage)
			return nil
		}
		pair = current
	}
	return nil
}

// describeDamage returns "" if all chunks are intact.
func (s *scrubber) describeDamage(ctx context.Context, key string, chunks []meta.Chunk) (string, error) {
	var firstDamage string
	damagedCount := 0
	for start := 0; start < len(chunks); start += chunksPerRead {
		group := chunks[start:min(start+chunksPerRead, len(chunks))]
		byteCount := 0
		for _, chunk := range group {
			byteCount += int(chunk.CountBlocks()) * disk.BlockSize
			s.verifiedBytes.Add(uint64(chunk.Length))
		}
		if err := s.limiter.WaitN(ctx, byteCount); err != nil {
			return "", err
		}
		if s.progress != nil {
			s.progress(DataPhase, byteCount)
		}
		if byteCount == 0 || s.readChunks(group) == nil {
			continue
		}
		for index := range group {
			if err := s.readChunks(group[index : index+1]); err != nil {
				if damagedCount++; damagedCount == 1 {
					firstDamage = fmt.Sprintf("%s: %v", describeChunk(key, start+index), err)
				}
			}
		}
	}
	if damagedCount > 1 {
		firstDamage += fmt.Sprintf(" (and %d later chunks)", damagedCount-1)
	}
	return firstDamage, nil
}

func describeChunk(key string, position int) string {
	if records.GetClass(key) == meta.ClassAppend {
		return "in an append that is not yet compacted"
	}
	return fmt.Sprintf("at offset %d", meta.GetKeyNumber(key, 1)*meta.ExtentBlockSize+uint64(position)*meta.ChunkSize)
}

func (s *scrubber) readChunks(chunks []meta.Chunk) error {
	contents, err := chunkio.Read(s.device, chunks)
	contents.Release()
	return err
}
