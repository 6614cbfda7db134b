package procinfo

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestMayDescend(t *testing.T) {
	const holder = 20
	processes := []struct {
		name                           string
		id, parent, session, startTime uint32
		cgroup, innerID                string
		expected                       bool
	}{
		{name: "init", id: 1, session: 1},
		{name: "the holder's parent", id: 10, parent: 1, session: 10, startTime: 10, cgroup: "job"},
		{name: "the holder", id: holder, parent: 10, session: holder, startTime: 20, cgroup: "job", expected: true},
		{name: "a child", id: 21, parent: holder, session: 21, startTime: 30, cgroup: "other", expected: true},
		{name: "an orphan in the holder's session", id: 30, parent: 1, session: holder, startTime: 20, cgroup: "job", expected: true},
		{name: "its child", id: 31, parent: 30, session: 31, startTime: 30, cgroup: "other", expected: true},
		{name: "an orphaned session leader", id: 32, parent: 1, session: 32, startTime: 30, cgroup: "job/step", expected: true},
		{name: "an orphan in a child's session", id: 33, parent: 1, session: 21, startTime: 30, cgroup: "job", expected: true},
		{name: "an orphan of a subreaper", id: 34, parent: 10, session: 99, startTime: 30, cgroup: "job", expected: true},
		{name: "a container's init", id: 35, session: 35, startTime: 5, cgroup: "job", innerID: "\t1"},
		{name: "its orphan", id: 36, parent: 35, session: 36, startTime: 30, cgroup: "job", innerID: "\t11", expected: true},
		{name: "a session leader that is a zombie", id: 37, parent: 1, session: 37, startTime: 30},
		{name: "a daemon in its session", id: 38, parent: 1, session: 37, startTime: 30, cgroup: "job", expected: true},
		{name: "a sibling", id: 40, parent: 10, session: 10, startTime: 30, cgroup: "job"},
		{name: "a sibling that leads a session", id: 41, parent: 10, session: 41, startTime: 30, cgroup: "job"},
		{name: "an orphan in that session", id: 42, parent: 1, session: 41, startTime: 30, cgroup: "job"},
		{name: "an older orphan", id: 43, parent: 1, session: 43, startTime: 19, cgroup: "job"},
		{name: "a service in another cgroup", id: 44, parent: 1, session: 44, startTime: 30, cgroup: "job2"},
	}
	root := t.TempDir()
	for _, p := range processes {
		directory := filepath.Join(root, fmt.Sprint(p.id))
		require.NoError(t, os.Mkdir(directory, 0o755))
		for name, content := range map[string]string{
			"status": fmt.Sprintf("Tgid:\t%d\nPPid:\t%d\nNSpid:\t%[1]d%[3]s\nNSsid:\t%d\n", p.id, p.parent, p.innerID, p.session),
			"stat":   fmt.Sprintf("%d (a) b) S%s %d 0\n", p.id, strings.Repeat(" 0", 18), p.startTime),
			"cgroup": "1:cpu:/\n0::/" + p.cgroup + "\n",
		} {
			require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o644))
		}
	}
	reader := NewFake(root)
	assert.Equal(t, []uint32{21}, reader.ListDescendants(holder), "without children files")
	for _, p := range processes {
		assert.Equal(t, p.expected, reader.MayDescend(reader.ListLineage(p.id), holder), p.name)
		assert.False(t, reader.MayDescend(reader.ListLineage(p.id), 98), "%s, for an ancestor that has exited", p.name)
	}
}

// The processes have no status file, so a scan of all processes would find none.
func TestListDescendantsReadsOnlyTheSubtree(t *testing.T) {
	root := t.TempDir()
	for thread, children := range map[string]string{"10/task/10": "20 ", "10/task/11": "21 ", "21/task/21": "30 ", "40/task/40": "41 "} {
		require.NoError(t, os.MkdirAll(filepath.Join(root, thread), 0o755))
		require.NoError(t, os.WriteFile(filepath.Join(root, thread, "children"), []byte(children), 0o644))
	}
	require.Equal(t, []uint32{20, 21, 30}, NewFake(root).ListDescendants(10))
}
