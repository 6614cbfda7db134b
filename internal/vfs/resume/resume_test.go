package resume_test

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/vfs/resume"
)

const holder, bystander = 1, 2

// fakeFile is changed by another node if isChanged, and its locks have passed on if isContended.
type fakeFile struct {
	writes                                      resume.Writes
	locks                                       []resume.Lock
	isChanged, isContended, isClosed, isClosing bool
	isAbandoned                                 bool
}

func (f *fakeFile) GetWrites() resume.Writes          { return f.writes }
func (f *fakeFile) HasLostWrites() bool               { return f.isAbandoned }
func (f *fakeFile) HasRunningClose() bool             { return f.isClosing }
func (f *fakeFile) ReclaimWrites(context.Context)     { f.isAbandoned = f.isAbandoned || f.isChanged }
func (f *fakeFile) AbandonWrites()                    { f.isAbandoned = true }
func (f *fakeFile) ListLocks() []resume.Lock          { return f.locks }
func (f *fakeFile) HasClosedLockHolder() bool         { return f.isClosed }
func (f *fakeFile) ReclaimLocks(context.Context) bool { return !f.isContended }

// fakeNode kills the process whose id is the owner of a lock.
type fakeNode struct{ killed []uint32 }

func (n *fakeNode) KillHolders(files []*fakeFile, _ bool) {
	for _, f := range files {
		for _, held := range f.locks {
			n.killed = append(n.killed, uint32(held.Owner))
		}
	}
}

func (n *fakeNode) MayHaveLostLock(process uint32) bool { return slices.Contains(n.killed, process) }

func describeBuffer(process uint32) resume.Writes {
	return resume.Writes{Processes: []uint32{process}, Owners: []uint64{uint64(process)}, HasBuffer: true}
}

func TestLocksAndWritesAreLostTogether(t *testing.T) {
	published, pages := resume.Writes{Processes: []uint32{bystander}}, resume.Writes{Processes: []uint32{bystander}, HasPages: true}
	for name, testCase := range map[string]struct {
		lock, data                 fakeFile
		isHolderKilled, isDataLost bool
	}{
		"nothing is needed":                  {fakeFile{}, fakeFile{writes: describeBuffer(holder)}, false, false},
		"buffer of a former holder":          {fakeFile{isContended: true}, fakeFile{writes: describeBuffer(holder)}, true, true},
		"buffer of a bystander":              {fakeFile{isContended: true}, fakeFile{writes: describeBuffer(bystander)}, true, false},
		"buffer of an exiting process":       {fakeFile{isContended: true}, fakeFile{writes: describeBuffer(bystander), isClosing: true}, true, true},
		"buffer beside a closed holder":      {fakeFile{isContended: true, isClosed: true}, fakeFile{writes: describeBuffer(bystander)}, true, true},
		"idle output beside a closed holder": {fakeFile{isContended: true, isClosed: true}, fakeFile{writes: published}, true, false},
		"pages beside a lost lock":           {fakeFile{isContended: true}, fakeFile{writes: pages}, true, true},
		"holder's file has changed":          {fakeFile{}, fakeFile{writes: describeBuffer(holder), isChanged: true}, true, true},
		"holder's write has failed":          {fakeFile{}, fakeFile{writes: describeBuffer(holder), isAbandoned: true}, true, true},
		"bystander's file has changed":       {fakeFile{}, fakeFile{writes: describeBuffer(bystander), isChanged: true}, false, true},
		"pages of the locked file are lost":  {fakeFile{writes: pages, isChanged: true}, fakeFile{}, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			var node fakeNode
			testCase.lock.locks = []resume.Lock{{Owner: holder}}
			resume.Run(t.Context(), []*fakeFile{&testCase.lock, &testCase.data}, &node)
			require.Equal(t, testCase.isHolderKilled, node.MayHaveLostLock(holder))
			require.Equal(t, testCase.isDataLost, testCase.data.isAbandoned)
		})
	}
}
