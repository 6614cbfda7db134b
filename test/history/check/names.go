package check

import (
	"path"
	"slices"

	"github.com/leasefs/leasefs/test/history"
)

// slot is what one name refers to.
type slot struct {
	exists      bool
	isDirectory bool
	hasChild    bool
	// inode is zero until an operation has reported it.
	inode uint64
}

// namespace is the state of one group of the Names workload.
type namespace [len(history.NameSlots)]slot

// checkNames checks P3: the namespace operations are linearizable.
func checkNames(operations []operation) *Violation {
	operations = slices.DeleteFunc(slices.Clone(operations), func(o operation) bool {
		isQuery := o.Action == history.Stat || o.Action == history.Open || o.Action == history.List
		return o.Action == history.Close || o.IsPaged || isQuery && o.HasFailed()
	})
	apply := func(state namespace, o *operation) (namespace, bool) {
		if o.Answer != "" {
			return state, state.isAnswerTrue(o)
		}
		isPossible := state.applySuccess(o)
		return state, isPossible
	}
	return checkLinearizable(operations, specification[namespace]{apply: apply, isQuery: func(o *operation) bool { return o.Answer != "" }})
}

// findName returns the slot of a name, or a detached empty slot.
func (n *namespace) findName(name string) *slot {
	if index := slices.Index(history.NameSlots[:], name); index >= 0 {
		return &n[index]
	}
	return &slot{}
}

// findInode returns a slot that refers to inode, or a detached empty slot.
func (n *namespace) findInode(inode uint64) *slot {
	if index := slices.IndexFunc(n[:], func(s slot) bool { return s.inode == inode }); index >= 0 && inode != 0 {
		return &n[index]
	}
	return &slot{}
}

// isAnswerTrue checks only the condition that the errno states, since POSIX lets a call return
// any one of the errors that apply.
func (n *namespace) isAnswerTrue(o *operation) bool {
	source := n.findName(o.Name)
	subject := source
	if o.Target != "" {
		subject = n.findName(o.Target)
	}
	switch o.Action {
	case history.CreateChild:
		directory := n.findInode(o.Inode)
		return o.Answer == "ENOENT" && !directory.exists || o.Answer == "EEXIST" && directory.hasChild
	case history.UnlinkChild:
		return !n.findInode(o.Inode).hasChild
	case history.Link:
		source = n.findInode(o.Inode)
	}
	switch o.Answer {
	case "ENOENT":
		isCreate := o.Action == history.Create || o.Action == history.CreateExclusive
		return !isCreate && !source.exists || o.Action == history.RenameExchange && !subject.exists
	case "EEXIST":
		isExclusive := slices.Contains([]history.Action{history.CreateExclusive, history.Mkdir, history.Link, history.RenameNoReplace}, o.Action)
		return isExclusive && subject.exists || o.Action == history.Rename && subject.hasChild
	case "EISDIR":
		return subject.isDirectory
	case "ENOTDIR":
		return subject.exists && !subject.isDirectory
	case "ENOTEMPTY":
		return subject.hasChild
	}
	return false
}

func (n *namespace) applySuccess(o *operation) bool {
	source, target := n.findName(o.Name), n.findName(o.Target)
	before := *source
	switch o.Action {
	case history.Create, history.CreateExclusive:
		if !before.exists {
			*source = slot{exists: true}
		}
		isAllowed := !before.exists || o.Action == history.Create
		return isAllowed && (o.HasFailed() || !o.IsDirectory && n.observeInode(source, o.Inode, false))
	case history.Mkdir:
		*source = slot{exists: true, isDirectory: true}
		return !before.exists
	case history.Unlink, history.Rmdir:
		*source = slot{}
		return before.exists && before.isDirectory == (o.Action == history.Rmdir) && !before.hasChild
	case history.Stat, history.Open:
		return n.observeInode(source, o.Inode, o.IsDirectory)
	case history.List:
		return n.observeListing(o)
	case history.Link:
		wasAbsent := !target.exists
		*target = *n.findInode(o.Inode)
		return wasAbsent && target.exists
	case history.CreateChild, history.UnlinkChild:
		directory := n.findInode(o.Inode)
		directory.hasChild = !directory.hasChild
		return directory.exists && directory.hasChild == (o.Action == history.CreateChild)
	case history.RenameExchange:
		*source, *target = *target, *source
		return source.exists && target.exists
	case history.Rename, history.RenameNoReplace:
		if target.exists && (o.Action == history.RenameNoReplace || target.isDirectory != before.isDirectory || target.hasChild) {
			return false
		}
		if before.inode == 0 || before.inode != target.inode { // Two links of one inode both stay.
			*source, *target = slot{}, before
		}
		return before.exists
	}
	return false
}

// observeInode checks that s refers to inode. An inode that is first seen here has no other name.
func (n *namespace) observeInode(s *slot, inode uint64, isDirectory bool) bool {
	if s.exists && s.inode == 0 && !n.findInode(inode).exists {
		s.inode = inode
	}
	return s.exists && s.inode == inode && s.isDirectory == isDirectory
}

func (n *namespace) observeListing(o *operation) bool {
	matchCount := 0
	for index, name := range history.NameSlots {
		if path.Dir(name) != o.Name || !n[index].exists {
			continue
		}
		position := slices.IndexFunc(o.Entries, func(entry history.Entry) bool { return entry.Name == path.Base(name) })
		if position < 0 || !n.observeInode(&n[index], o.Entries[position].Inode, o.Entries[position].IsDirectory) {
			return false
		}
		matchCount++
	}
	return matchCount == len(o.Entries)
}
