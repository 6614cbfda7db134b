package execution

import "github.com/leasefs/leasefs/internal/meta"

// GetProgram returns the version that processes run, or nil.
func (f *File) GetProgram() *meta.Inode {
	if program := f.program.Load(); program != nil {
		return program.record
	}
	return nil
}

// Import is Start for an execution of another process's node, whose lock the caller gives to node. program is a result of GetProgram.
func (f *File) Import(node Node, program *meta.Inode) {
	f.mutex.MustLock()
	defer f.mutex.Unlock()
	if f.holder, f.count = node, f.count+1; program != nil {
		f.program.CompareAndSwap(nil, &runningProgram{record: program})
	}
}

// HasLock reports whether a Start or Import has had no End.
func (f *File) HasLock() bool {
	f.mutex.MustLock()
	defer f.mutex.Unlock()
	return f.count > 0
}
