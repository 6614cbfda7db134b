package metacache

import (
	"cmp"
	"slices"
)

// HotInode is an inode and the requests for it since it entered the node's memory.
type HotInode struct {
	Inode        uint64 `json:"inode"`
	Name         string `json:"name"`
	RequestCount uint64 `json:"request_count"`
}

// ListHotInodes returns up to limit inodes with the most requests.
func (t *Table) ListHotInodes(limit int) []HotInode {
	var hot []HotInode
	for _, n := range t.ListAll() {
		if record := n.GetRecord(); record != nil {
			hot = append(hot, HotInode{n.GetNumber(), record.Name, n.CountRequests()})
		}
	}
	slices.SortFunc(hot, func(x, y HotInode) int { return cmp.Compare(y.RequestCount, x.RequestCount) })
	return hot[:min(len(hot), limit)]
}
