package kv

import "fmt"

// CheckValues returns the first error of check for a pair that the operation would store.
func (o *Operation) CheckValues(check func(Pair) error) error {
	for _, writes := range [...][]write{o.writes, o.touches} {
		for index := range writes {
			if w := &writes[index]; !w.isDelete {
				if err := check(Pair{Key: w.span.Start, Value: w.value, ModRevision: 1}); err != nil {
					return fmt.Errorf("refused to commit an invalid value for key %q: %w", w.span.Start, err)
				}
			}
		}
	}
	return nil
}
