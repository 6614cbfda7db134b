package bench

import (
	"context"
	"os"
)

// Untar creates a Tree with one thread on the first mount, and verifies it on the next.
type Untar struct{ Tree }

func (Untar) getName() string { return "untar" }

func (u Untar) execute(ctx context.Context, current *run) error {
	model := newTreeModel(u.Tree, current)
	if err := os.Mkdir(current.getPath(0, treeName).String(), 0o755); err != nil {
		return err
	}
	extractions := current.startPhase("extract")
	for index := 0; index < u.FileCount && ctx.Err() == nil; index++ {
		if !extractions.measure(0, func() (int64, error) {
			if index%u.FilesPerDirectory == 0 {
				if err := os.Mkdir(model.getDirectoryPath(0, index/u.FilesPerDirectory), 0o755); err != nil {
					return 0, err
				}
			}
			return model.sizes[index], model.extractFile(0, index)
		}) {
			return errUnknownContent
		}
	}
	model.verifyTree(ctx, current.getNextMount(0))
	return nil
}
