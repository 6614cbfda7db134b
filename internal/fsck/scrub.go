package fsck

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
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
	volume, _, err := meta.ReadVolume(ctx, client)
	if err != nil {
		return report, err
	}
	device, findings := chunkio.RestrictReads(device, volume), newCollector()
	if report.VerifiedBytes, _, err = verifyData(ctx, client, device, findings, options); err == nil {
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

	mutex sync.Mutex
	// failedRuns has the first run of each chunk that failed a read, also if it was replaced afterwards.
	failedRuns []meta.Run
}

// failedChunk is a chunk at position in its record, and the error of its last read.
type failedChunk struct {
	meta.Chunk
	position int
	err      error
}

func verifyData(ctx context.Context, client *kv.Client, device chunkio.Disk, findings *collector, options ScrubOptions) (verifiedBytes uint64, failedRuns []meta.Run, err error) {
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
			return 0, nil, err
		}
	}
	return s.verifiedBytes.Load(), s.failedRuns, nil
}

// verifyPair reports the chunks that fail while the record still has them, because the blocks of a replaced chunk may
// have been reused. Unless the pair is unchanged and the checksum differs, a chunk must fail several times.
func (s *scrubber) verifyPair(ctx context.Context, pair kv.Pair) error {
	chunks, err := records.DecodeChunks(pair)
	if err != nil {
		s.findings.addForKey(KindCorruptRecord, pair.Key, err.Error())
		return nil
	}
	failures, err := s.findFailures(ctx, chunks)
	for sightingCount := 1; len(failures) > 0 && err == nil; sightingCount++ {
		current, readErr := s.client.ReadKey(ctx, pair.Key)
		if readErr != nil || !current.Exists() {
			return readErr
		}
		chunks, _ = records.DecodeChunks(current)
		failures = slices.DeleteFunc(failures, func(failure failedChunk) bool { return !failure.isIn(chunks) })
		if len(failures) == 0 {
			return nil
		}
		isCertain := current.ModRevision == pair.ModRevision && errors.Is(failures[0].err, chunkio.ErrChecksum)
		if isCertain || sightingCount == sightingsForDamage {
			s.findings.addForKey(KindDamagedData, pair.Key, describeFailures(pair.Key, failures))
			return nil
		}
		pair = current
		failures, err = s.selectFailures(failures)
	}
	return err
}

func (f failedChunk) isIn(chunks []meta.Chunk) bool {
	return f.position < len(chunks) && chunks[f.position].Checksum == f.Checksum && slices.Equal(chunks[f.position].Runs, f.Runs)
}

// findFailures reads chunks at the limited rate.
func (s *scrubber) findFailures(ctx context.Context, chunks []meta.Chunk) ([]failedChunk, error) {
	var suspects []failedChunk
	for start := 0; start < len(chunks); start += chunksPerRead {
		group := chunks[start:min(start+chunksPerRead, len(chunks))]
		byteCount := 0
		for _, chunk := range group {
			byteCount += int(chunk.CountBlocks()) * disk.BlockSize
			s.verifiedBytes.Add(uint64(chunk.Length))
		}
		if err := s.limiter.WaitN(ctx, byteCount); err != nil {
			return nil, err
		}
		if s.progress != nil {
			s.progress(DataPhase, byteCount)
		}
		if byteCount == 0 || s.readChunks(group) == nil {
			continue
		}
		for index, chunk := range group {
			suspects = append(suspects, failedChunk{Chunk: chunk, position: start + index})
		}
	}
	failures, err := s.selectFailures(suspects)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, failure := range failures {
		s.failedRuns = append(s.failedRuns, failure.Runs[0])
	}
	return failures, err
}

// selectFailures reads each suspect alone.
func (s *scrubber) selectFailures(suspects []failedChunk) (failures []failedChunk, err error) {
	for _, suspect := range suspects {
		if suspect.IsHole() {
			continue
		} else if suspect.err = s.readChunks([]meta.Chunk{suspect.Chunk}); suspect.err == nil {
			continue
		} else if err := checkDiskReachable(s.device, suspect.err); err != nil {
			return nil, err
		}
		failures = append(failures, suspect)
	}
	return failures, nil
}

// checkDiskReachable fails if readErr is no damage of a chunk, because the superblock cannot be read either.
func checkDiskReachable(device chunkio.Disk, readErr error) error {
	if errors.Is(readErr, chunkio.ErrChecksum) {
		return nil
	} else if err := device.ReadAt(disk.AllocateAligned(disk.BlockSize), 0); err != nil {
		return fmt.Errorf("the disk is unreachable, so its data was not verified: %w", err)
	}
	return nil
}

func describeFailures(key string, failures []failedChunk) string {
	description := fmt.Sprintf("%s: %v", describeChunk(key, failures[0].position), failures[0].err)
	if len(failures) > 1 {
		description += fmt.Sprintf(" (and %d later chunks)", len(failures)-1)
	}
	return description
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
