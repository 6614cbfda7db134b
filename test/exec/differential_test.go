package exec

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/libccall"
)

var (
	seedFlag      = flag.Uint64("exec.seed", 1, "seed of TestRandomCallsEqualSystemCalls")
	callCountFlag = flag.Int("exec.calls", 1000, "number of calls of each process in TestRandomCallsEqualSystemCalls")
)

var (
	ids        = []int{0, 1001, 1002, 1003}
	names      = []string{"a", "b", "c", "d", "e"}
	xattrNames = []string{
		"user.small", "user.large", "user.absent", "user.", "user", "", "trusted.name", "security.name", "security.selinux", "security.capability",
		"system.posix_acl_access", "system.posix_acl_default", "system.other", "other.name", "user." + strings.Repeat("n", 251),
	}
)

type generator struct {
	*rand.Rand
	t    *testing.T
	root string
	// paths and directories are relative to root.
	paths, directories []string
}

func chooseFrom[Value any](g *generator, values ...Value) Value { return values[g.IntN(len(values))] }

func (g *generator) generateACL() string {
	const noID = 1<<32 - 1
	words := []uint32{2}
	for _, entry := range [][2]uint32{{1, noID}, {2, uint32(chooseFrom(g, ids...))}, {4, noID}, {8, uint32(chooseFrom(g, ids...))}, {0x10, noID}, {0x20, noID}} {
		words = append(words, entry[0]|chooseFrom[uint32](g, 0, 1, 4, 5, 5, 7, 7)<<16, entry[1])
	}
	return encodeWords(words...)
}

func (g *generator) generateLinkTarget() string {
	return chooseFrom(g, "", "", "", "", "", "./", "../", "/", g.root+"/") + chooseFrom(g, names...) + chooseFrom(g, "", "", "", "/", "/.", "/"+chooseFrom(g, names...))
}

func (g *generator) createTree(directory string, depth int) {
	g.directories = append(g.directories, directory)
	for index, name := range names {
		relative := filepath.Join(directory, name)
		path := filepath.Join(g.root, relative)
		g.paths = append(g.paths, relative)
		switch kind := g.IntN(8); {
		case depth > 0 && (index == 0 || kind < 2):
			require.NoError(g.t, os.Mkdir(path, 0o755))
			g.createTree(relative, depth-1)
		case kind < 5:
			require.NoError(g.t, os.WriteFile(path, make([]byte, g.IntN(100_000)), 0o644))
		case kind < 7:
			require.NoError(g.t, os.Symlink(g.generateLinkTarget(), path))
			require.NoError(g.t, os.Lchown(path, chooseFrom(g, ids...), chooseFrom(g, ids...)))
			continue
		default:
			require.NoError(g.t, unix.Mknod(path, chooseFrom[uint32](g, unix.S_IFIFO, unix.S_IFCHR, unix.S_IFSOCK), int(unix.Mkdev(g.Uint32N(4096), g.Uint32N(1<<20)))))
		}
		g.changeAttributes(path)
	}
}

func (g *generator) changeAttributes(path string) {
	require.NoError(g.t, os.Chown(path, chooseFrom(g, ids...), chooseFrom(g, ids...)))
	require.NoError(g.t, unix.Chmod(path, g.Uint32N(0o10000)|chooseFrom[uint32](g, 0, 0o111, 0o555)))
	seconds := g.Int64N(4e9) - 1e9
	require.NoError(g.t, unix.UtimesNano(path, []unix.Timespec{{Sec: seconds, Nsec: 1}, {Sec: seconds + 1, Nsec: 999_999_999}}))
	for _, xattr := range [][2]string{
		{"user.small", "value"}, {"user.large", strings.Repeat("v", 5000)}, {"trusted.name", "t"}, {"security.name", "s"},
		{"system.posix_acl_access", g.generateACL()}, {"system.posix_acl_default", g.generateACL()},
	} {
		if g.IntN(3) == 0 {
			_ = unix.Setxattr(path, xattr[0], []byte(xattr[1]), 0) // Some types of file refuse some names.
		}
	}
}

// generatePath returns a path from directory, mostly to an existing file.
func (g *generator) generatePath(directory string) string {
	below := slices.DeleteFunc(slices.Clone(g.paths), func(path string) bool { return directory != "." && !strings.HasPrefix(path, directory+"/") })
	path := strings.TrimPrefix(chooseFrom(g, below...), directory+"/")
	switch g.IntN(12) {
	case 0, 1:
		return g.root + chooseFrom(g, "/", "//", "/./") + chooseFrom(g, g.paths...)
	case 2, 3:
		return path + chooseFrom(g, "/", "//", "/.", "/./", "/..", "/absent", "/absent/", "/absent/a", "/a", "/b/a", "/"+strings.Repeat("n", 255+g.IntN(2)))
	case 4:
		return strings.Replace(path, "/", chooseFrom(g, "//", "/./", "/../", "/a/../"), 1)
	case 5:
		return chooseFrom(g, "", ".", "..", "./", g.root, g.root+"/", g.root+"x/a", "/", strings.Repeat("./", 2046+g.IntN(3))+"a")
	}
	return path
}

// libraryCall is a function, and the system call that it stands for.
type libraryCall struct {
	function        string
	arguments       []argument
	number          int
	kernelArguments []argument
}

func (g *generator) generateCall(descriptor int, path argument) libraryCall {
	directory, workingDirectory := integer(descriptor), integer(unix.AT_FDCWD)
	status, noFollow := output(statBytes), integer(unix.AT_SYMLINK_NOFOLLOW)
	flags := integer(chooseFrom(g, 0, 0, unix.AT_SYMLINK_NOFOLLOW, unix.AT_SYMLINK_NOFOLLOW|unix.AT_NO_AUTOMOUNT, unix.AT_EMPTY_PATH, unix.AT_EACCESS, 1))
	mask := integer(chooseFrom(g, unix.STATX_BASIC_STATS, unix.STATX_ALL, unix.STATX_MODE|unix.STATX_SIZE, unix.STATX_MTIME, unix.STATX_BASIC_STATS|unix.STATX_MNT_ID_UNIQUE))
	size := chooseFrom(g, 0, 1, 5, 100, 8000)
	buffer, bufferBytes, mode, name := output(size), integer(size), integer(g.IntN(9)), text(chooseFrom(g, xattrNames...))
	withSameArguments := func(function string, number int, arguments ...argument) libraryCall {
		return libraryCall{function, arguments, number, arguments}
	}
	suffix, version := chooseFrom(g, "", "64"), integer(1)
	return chooseFrom(g,
		withSameArguments("fstatat"+suffix, unix.SYS_NEWFSTATAT, directory, path, status, flags),
		withSameArguments("statx", unix.SYS_STATX, directory, path, flags, mask, output(256)),
		withSameArguments("faccessat", unix.SYS_FACCESSAT2, directory, path, mode, flags),
		withSameArguments("readlinkat", unix.SYS_READLINKAT, directory, path, buffer, bufferBytes),
		withSameArguments("getxattr", unix.SYS_GETXATTR, path, name, buffer, bufferBytes),
		withSameArguments("lgetxattr", unix.SYS_LGETXATTR, path, name, buffer, bufferBytes),
		withSameArguments("listxattr", unix.SYS_LISTXATTR, path, buffer, bufferBytes),
		withSameArguments("llistxattr", unix.SYS_LLISTXATTR, path, buffer, bufferBytes),
		libraryCall{"stat" + suffix, []argument{path, status}, unix.SYS_NEWFSTATAT, []argument{workingDirectory, path, status, integer(0)}},
		libraryCall{"lstat" + suffix, []argument{path, status}, unix.SYS_NEWFSTATAT, []argument{workingDirectory, path, status, noFollow}},
		libraryCall{"__xstat" + suffix, []argument{version, path, status}, unix.SYS_NEWFSTATAT, []argument{workingDirectory, path, status, integer(0)}},
		libraryCall{"__lxstat" + suffix, []argument{version, path, status}, unix.SYS_NEWFSTATAT, []argument{workingDirectory, path, status, noFollow}},
		libraryCall{"__fxstatat" + suffix, []argument{version, directory, path, status, flags}, unix.SYS_NEWFSTATAT, []argument{directory, path, status, flags}},
		libraryCall{"access", []argument{path, mode}, unix.SYS_FACCESSAT, []argument{workingDirectory, path, mode}},
		libraryCall{"readlink", []argument{path, buffer, bufferBytes}, unix.SYS_READLINKAT, []argument{workingDirectory, path, buffer, bufferBytes}},
	)
}

func (g *generator) compareCall(p process, descriptor int, directory string) {
	path := g.generatePath(directory)
	call := g.generateCall(descriptor, text(path))
	callKernel := func() libccall.Result { return p.callKernel(call.number, call.kernelArguments...) }
	actual, expected := p.callFunction(call.function, call.arguments...), callKernel()
	if strings.Contains(call.function, "stat") && actual.Errno == 0 && !slices.Equal(actual.Output, expected.Output) {
		// The walk can be the first to follow the link at which it ends, which changes the access time.
		actual, expected = p.callFunction(call.function, call.arguments...), callKernel()
	}
	require.Equal(g.t, expected, actual, "%s%v of %q in %q", call.function, call.arguments, path, directory)
}

// Each process opens a directory as root, and then becomes a random user. The other node changes permissions between the calls.
func TestRandomCallsEqualSystemCalls(t *testing.T) {
	f := startFixture(t)
	g := &generator{Rand: rand.New(rand.NewPCG(*seedFlag, 0)), t: t, root: f.local}
	g.createTree(".", 3)
	const processCount = 12
	for index := range processCount {
		p, directory := f.startProcess(), chooseFrom(g, ".", chooseFrom(g, g.directories...))
		descriptor := p.openDirectory(filepath.Join(f.local, directory))
		p.requireSystemCall(unix.SYS_FCHDIR, integer(descriptor))
		if uid := ids[index%len(ids)]; uid != 0 {
			p.becomeUser(uid, chooseFrom(g, ids...), uint32(chooseFrom(g, ids...)))
		} else if index > 0 { // access(2) then checks another user than stat(2).
			p.requireSystemCall(unix.SYS_SETRESUID, integer(ids[1]), integer(0), integer(0))
		}
		for range *callCountFlag {
			if path := filepath.Join(f.remote, chooseFrom(g, g.paths...)); g.IntN(100) == 0 {
				if file, err := os.Lstat(path); err == nil && file.Mode()&os.ModeSymlink == 0 {
					g.changeAttributes(path)
				}
			}
			g.compareCall(p, chooseFrom(g, descriptor, unix.AT_FDCWD), directory)
		}
		require.NoError(t, p.Stop())
	}
	answerCount := f.countAnswers()
	t.Logf("the node answered %d of %d calls, with -exec.seed %d", answerCount, processCount**callCountFlag, *seedFlag)
	require.Greater(t, answerCount, processCount**callCountFlag/5)
}

func TestProgramsPrintTheSameOutput(t *testing.T) {
	f := startFixture(t)
	const fileCount = 200
	for index := range fileCount {
		directory := filepath.Join(f.remote, "tree", fmt.Sprint(index%2))
		require.NoError(t, os.MkdirAll(directory, 0o755))
		require.NoError(t, os.WriteFile(filepath.Join(directory, fmt.Sprint(index)), make([]byte, index), 0o644))
	}
	for _, script := range []string{`ls -lR --full-time "$0"`, `du -a "$0"`, `cd "$0" && find . -printf '%p %s %i %m %C@\n'`} {
		arguments := []string{"-c", script, filepath.Join(f.local, "tree")}
		answerCount := f.countAnswers()
		actual := f.runProgram(append([]string{"sh"}, arguments...)...).RequireSuccess(t)
		require.Greater(t, f.countAnswers()-answerCount, fileCount*9/10, script)
		require.Equal(t, harness.RunProgram(t, nil, "sh", arguments...).RequireSuccess(t), actual, script)
	}
}
