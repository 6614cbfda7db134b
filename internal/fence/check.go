package fence

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/leasefs/leasefs/internal/disk"
)

const (
	probeInterval = 20 * time.Millisecond
	// rejectedProbeCount consecutive writes must fail, which covers every path of a multipath device.
	rejectedProbeCount = 20
)

// CheckEnforcement verifies that device rejects the writes of a fenced Writer, and accepts writes
// after the next Attach. It calls requestFence, which must cause the Writer to be fenced, now or
// later, and waits for that until ctx ends. Only the file method can be fenced from the same host.
//
// Each write stores the current content of block 0, so a mounted volume is not affected.
func CheckEnforcement(ctx context.Context, method Method, device *disk.Device, requestFence func(victim Identity) error) error {
	block, err := readProbeBlock(device)
	if err != nil {
		return err
	}
	probe := func(w Writer) error { return w.Write(0, [][]byte{block}) }
	err = runAttached(ctx, method, func(w Writer) error {
		if err := probe(w); err != nil {
			return fmt.Errorf("write before the fence: %w", err)
		}
		if err := requestFence(w.Identity()); err != nil {
			return err
		}
		return waitForRejection(ctx, func() error { return probe(w) })
	})
	if err != nil {
		return err
	}
	if err := runAttached(ctx, method, probe); err != nil {
		return fmt.Errorf("regain access after the fence: %w", err)
	}
	return nil
}

// readProbeBlock returns block 0 unless another program could change it during the check.
func readProbeBlock(device *disk.Device) ([]byte, error) {
	if _, superblockErr := device.ReadSuperblock(); superblockErr != nil {
		content, err := device.DescribeContent()
		if err != nil {
			return nil, err
		}
		if content != "" {
			return nil, fmt.Errorf("the check needs a blank disk or an intact volume, but found %s: %w", content, superblockErr)
		}
	}
	block := disk.AllocateAligned(disk.BlockSize)
	return block, device.ReadAt(block, 0)
}

func runAttached(ctx context.Context, method Method, operation func(w Writer) error) error {
	w, err := method.Attach(ctx, 0)
	if err != nil {
		return err
	}
	return errors.Join(operation(w), w.Close())
}

func waitForRejection(ctx context.Context, probe func() error) error {
	for rejectedCount := 0; rejectedCount < rejectedProbeCount; {
		switch err := probe(); {
		case errors.Is(err, ErrFenced):
			rejectedCount++
		case err != nil:
			// A write that is aborted by the fence can fail with any error.
			if ctx.Err() != nil {
				return fmt.Errorf("writes fail, but not because of a fence: %w", err)
			}
		case rejectedCount > 0:
			return fmt.Errorf("the disk accepted a write after it had rejected %d", rejectedCount)
		case ctx.Err() != nil:
			return fmt.Errorf("the disk still accepts writes: %w", context.Cause(ctx))
		}
		time.Sleep(probeInterval)
	}
	return nil
}
