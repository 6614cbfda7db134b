package history

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"
)

// MergeRecords reads the records at paths and returns their operations in call order.
//
// uncertainty is the largest difference between the clocks of any two recorders. It is added to
// each return time, so that one operation precedes another in the result only if it did in fact.
func MergeRecords(paths []string, uncertainty time.Duration) ([]Operation, error) {
	if uncertainty < 0 {
		return nil, fmt.Errorf("clock uncertainty %v is negative", uncertainty)
	}
	var operations []Operation
	for _, path := range paths {
		record, err := readRecord(path)
		if err != nil {
			return nil, fmt.Errorf("read record %q: %w", path, err)
		}
		for _, operation := range record {
			operation.Return = min(operation.Return+int64(uncertainty), Never)
			operations = append(operations, operation)
		}
	}
	slices.SortFunc(operations, func(a, b Operation) int {
		return cmp.Or(cmp.Compare(a.Call, b.Call), cmp.Compare(a.Node, b.Node), cmp.Compare(a.ID, b.ID))
	})
	return operations, nil
}

// ImportKilledRecord copies the record at path, whose recorder was killed and has exited, and ends its open calls.
func (r *Recorder) ImportKilledRecord(path string) error {
	operations, err := MergeRecords([]string{path}, 0)
	_, now := r.clock()
	for _, operation := range operations {
		if operation.ID = r.allocateID(); operation.Error == NoReturn {
			operation.Error, operation.Return = Killed, now
		}
		r.writeLine(operation)
	}
	return err
}

// readRecord returns the last line of each operation. It ignores an incomplete final line.
func readRecord(path string) (map[uint64]Operation, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	operations := map[uint64]Operation{}
	decoder := json.NewDecoder(file)
	decoder.DisallowUnknownFields()
	for {
		var operation Operation
		err := decoder.Decode(&operation)
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return operations, nil
		}
		if err != nil {
			return nil, err
		}
		operations[operation.ID] = operation
	}
}
