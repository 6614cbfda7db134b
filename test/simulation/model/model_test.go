package model

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCheckFile(t *testing.T) {
	newWrite := func(process string, call, bufferedAt, syncedAt int64, isUnknown bool) *FileOperation {
		return &FileOperation{Interval: Interval{call, syncedAt, isUnknown}, Kind: Append, Process: process, Length: 8, Source: uint64(100 * call), BufferedAt: bufferedAt}
	}
	newRead := func(process string, call int64, data []byte) *FileOperation {
		return &FileOperation{Interval: Interval{Call: call, Return: call + 1}, Kind: Read, Process: process, Length: 100, Data: data}
	}
	written, first, second := GetData(100, 8), newWrite("a", 1, 2, 10, true), newWrite("a", 3, 4, 10, true)
	second.Previous = first
	for name, c := range map[string]struct {
		operations []*FileOperation
		isValid    bool
	}{
		"synced write is visible":          {[]*FileOperation{newWrite("a", 1, 2, 3, false), newRead("b", 4, written)}, true},
		"synced write is missing":          {[]*FileOperation{newWrite("a", 1, 2, 3, false), newRead("b", 4, nil)}, false},
		"wrong bytes":                      {[]*FileOperation{newWrite("a", 1, 2, 3, false), newRead("b", 4, GetData(101, 8))}, false},
		"buffered write is only local":     {[]*FileOperation{newWrite("a", 1, 2, 10, false), newRead("a", 3, written), newRead("b", 5, nil)}, true},
		"own buffered write is missing":    {[]*FileOperation{newWrite("a", 1, 2, 10, false), newRead("a", 3, nil)}, false},
		"failed write is lost":             {[]*FileOperation{newWrite("a", 1, 2, 10, true), newRead("a", 3, written), newRead("b", 11, nil)}, true},
		"published write disappears":       {[]*FileOperation{newWrite("a", 1, 2, 10, true), newRead("b", 3, written), newRead("b", 5, nil)}, false},
		"write survives its predecessor":   {[]*FileOperation{first, second, newRead("b", 11, GetData(300, 8))}, false},
		"failed write appears after a gap": {[]*FileOperation{newWrite("a", 1, 2, 10, true), newRead("b", 11, nil), newRead("b", 13, written)}, false},
	} {
		if err := CheckFile(c.operations); c.isValid {
			require.NoError(t, err, name)
		} else {
			require.ErrorContains(t, err, "not linearizable", name)
		}
	}
}

func TestCheckNamespace(t *testing.T) {
	a, b := Path{RootInode, "a"}, Path{RootInode, "b"}
	create := &NameOperation{Interval: Interval{Call: 1, Return: 2}, Kind: Create, Path: a, Inode: 2, Mode: syscall.S_IFDIR}
	later := Interval{Call: 3, Return: 4}
	rename := &NameOperation{Interval: later, Kind: Rename, Path: a, NewPath: b}
	require.NoError(t, CheckNamespace([]*NameOperation{create, rename, {Interval: later, Kind: Rename, Path: a, NewPath: b, Errno: syscall.ENOENT}}))
	for name, operations := range map[string][]*NameOperation{
		"two creates succeed": {create, {Interval: create.Interval, Kind: Create, Path: a, Inode: 3}},
		"two renames succeed": {create, rename, rename},
		"stale lookup":        {create, {Interval: later, Kind: Lookup, Path: a, Errno: syscall.ENOENT}},
		"ESTALE with a name":  {create, {Interval: later, Kind: Stat, Inode: 2, Errno: syscall.ESTALE}},
		"cycle":               {create, {Interval: later, Kind: Rename, Path: a, NewPath: Path{2, "c"}}},
		"both names listed":   {create, rename, {Interval: later, Kind: List, Inode: RootInode, Entries: []Entry{{a, 2}, {b, 2}}}},
	} {
		require.ErrorContains(t, CheckNamespace(operations), "not linearizable", name)
	}
}
