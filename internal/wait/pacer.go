package wait

import (
	"context"
	"time"
)

// maxPacerPause keeps a stall from being repeated as a pause.
const maxPacerPause = time.Second

// Pacer runs the requests of a background job for at most half of the time, so a busy server gets fewer of them.
// The zero value is ready. It is not safe for concurrent use.
type Pacer struct{ nextStart time.Time }

// RunStep calls step once the duration of the previous step has passed again.
func (p *Pacer) RunStep(ctx context.Context, step func() error) error {
	if err := Sleep(ctx, time.Until(p.nextStart)); err != nil {
		return err
	}
	start := time.Now()
	err := step()
	p.nextStart = time.Now().Add(min(time.Since(start), maxPacerPause))
	return err
}
