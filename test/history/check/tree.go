package check

import (
	"path"
	"slices"

	"github.com/leasefs/leasefs/test/history"
)

// tree maps each directory of the Tree workload to its parent.
type tree [len(history.TreeDirectories)]string

// lookUp is a derived action: the last component of Name was found in the one before it.
const lookUp history.Action = "look_up"

// checkTree checks P3 for directory renames: no stale path resolves, and no cycle forms.
//
// The kernel resolves a path one component at a time, so each component is its own operation
// within the interval of the call.
func checkTree(operations []operation) *Violation {
	var steps []operation
	namesByInode := map[uint64]string{}
	for _, o := range operations {
		if o.Action == history.Stat && o.Name == "." && !o.HasFailed() {
			namesByInode[o.Inode] = "."
		}
		for _, entry := range o.Entries {
			namesByInode[entry.Inode] = entry.Name
		}
	}
	for _, o := range operations {
		if o.Action == history.StatParent {
			if parent, isKnown := namesByInode[o.Inode]; !o.HasFailed() {
				if !isKnown {
					return newViolation(`".." is no directory of the tree`, o)
				}
				o.Name = path.Join(parent, o.Name)
				steps = append(steps, o)
			}
			continue
		}
		if o.Action == history.RenameNoReplace || o.Answer != "" || o.Action == history.List && !o.IsPaged && !o.HasFailed() {
			steps = append(steps, o)
		}
		if o.HasFailed() || o.Answer != "" {
			continue
		}
		paths := []string{o.Name}
		if o.Action == history.RenameNoReplace {
			paths = []string{path.Dir(o.Name), path.Dir(o.Target)}
		}
		for _, name := range paths {
			for ; name != "."; name = path.Dir(name) {
				steps = append(steps, operation{Node: o.Node, Object: o.Object, Action: lookUp, Name: name, Call: o.Call, Return: o.Return})
			}
		}
	}
	var initial tree
	for index := range initial {
		initial[index] = "."
	}
	return checkLinearizable(steps, specification[tree]{initial, applyTreeOperation, func(o *operation) bool {
		return o.Action != history.RenameNoReplace || o.Answer != ""
	}})
}

func applyTreeOperation(state tree, o *operation) (tree, bool) {
	name, newParent := path.Base(o.Name), path.Base(path.Dir(o.Target))
	isStale := !state.hasPath(o.Name) || !state.hasPath(path.Dir(o.Target))
	switch {
	case o.Answer == "ENOENT":
		return state, isStale
	case o.Answer == "EINVAL":
		return state, isStale || state.isWithin(newParent, name)
	case o.Answer == "EEXIST":
		return state, state.hasEntry(o.Target)
	case o.Action == lookUp || o.Action == history.StatParent:
		return state, state.hasEntry(o.Name)
	case o.Action == history.List:
		var expected, actual []string
		for index, parent := range state {
			if parent == name {
				expected = append(expected, history.TreeDirectories[index])
			}
		}
		for _, entry := range o.Entries {
			actual = append(actual, entry.Name)
		}
		slices.Sort(actual)
		return state, slices.Equal(expected, actual)
	}
	if !state.hasEntry(o.Name) || state.hasEntry(o.Target) || state.isWithin(newParent, name) {
		return state, false
	}
	state[slices.Index(history.TreeDirectories[:], name)] = newParent
	return state, true
}

// getParent returns "" for the root and for an unknown name.
func (t tree) getParent(name string) string {
	if index := slices.Index(history.TreeDirectories[:], name); index >= 0 {
		return t[index]
	}
	return ""
}

// hasEntry reports whether the last component of name is in the one before it.
func (t tree) hasEntry(name string) bool {
	return t.getParent(path.Base(name)) == path.Base(path.Dir(name))
}

func (t tree) hasPath(name string) bool {
	return name == "." || t.hasEntry(name) && t.hasPath(path.Dir(name))
}

func (t tree) isWithin(name, ancestor string) bool {
	return name == ancestor || name != "" && t.isWithin(t.getParent(name), ancestor)
}
