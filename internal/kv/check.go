package kv

import "fmt"

// CheckValues returns the first error of check for a pair that the operation would store.
func (o *Operation) CheckValues(check func(Pair) error) error {
	checkValue := func(key string, value []byte) error {
		if err := check(Pair{Key: key, Value: value, ModRevision: 1}); err != nil {
			return fmt.Errorf("refused to commit an invalid value for key %q: %w", key, err)
		}
		return nil
	}
	for index := range o.writes {
		if w := &o.writes[index]; !w.isDelete {
			if err := checkValue(w.span.Start, w.value); err != nil {
				return err
			}
		}
	}
	for _, touch := range o.touches {
		if err := checkValue(touch.Key, touch.Value); err != nil {
			return err
		}
	}
	return nil
}

func (c *Committer) checkOperation(operation *Operation) error {
	if len(operation.inlineLog) > 0 {
		if err := c.CheckInlineLog(operation.inlineLog); err != nil {
			return fmt.Errorf("refused to commit the invalid inline log %x: %w", operation.inlineLog, err)
		}
	}
	if c.CheckValue == nil {
		return nil
	}
	return operation.CheckValues(c.CheckValue)
}
