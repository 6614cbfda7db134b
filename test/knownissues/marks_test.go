package knownissues

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/knownbug"
	"github.com/leasefs/leasefs/test/testfs"
)

// checkContentAfterCrash crashes node 0 once it has had time for its periodic work, and reads name on node 1.
func (c cluster) checkContentAfterCrash(name, expected string) error {
	time.Sleep(5 * time.Second)
	testfs.RequireContent(c.t, c.GetMount(1, name), expected)
	c.crashNode(0)
	return checkContent(c.GetMount(1, name), expected)
}

func TestCrashKeepsAClosedOutputThatAnIdleChildHasInherited(t *testing.T) {
	t.Parallel()
	testfs.SkipWithoutPrograms(t, "perl")
	knownbug.ExpectViolationInAttempts(t, "E103", symptomEIO, maxAttemptCount, func(t *testing.T) error {
		c := startCluster(t, 2)
		// The child exits after the shell.
		require.Empty(t, testfs.StartShell(t, c.GetMount(0)).Execute(`cd "$1"; perl -e 'open(my $output, ">", "out") or die;
			if (!fork) { sleep 1 while kill 0, $ARGV[0]; exit }
			print $output "complete"; close $output or die' $$`))
		return c.checkContentAfterCrash("out", "complete")
	})
}

func TestCrashKeepsAClosedFileBesideAnUnusedDescriptor(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2)
	testfs.WriteFile(t, c.GetMount(0, "state"), "old")
	program := testfs.OpenInProcess(t, c.GetMount(0, "state"), os.O_RDWR)
	program.Require(testfs.Call{Operation: testfs.Read})
	program.Require(testfs.Call{Operation: testfs.Open, Path: c.GetMount(0, "state"), Flags: os.O_WRONLY | os.O_TRUNC})
	program.Require(newWriteCall("complete"))
	program.Require(testfs.Call{Operation: testfs.Close})
	require.NoError(t, c.checkContentAfterCrash("state", "complete"))
}

func TestCrashKeepsAClosedOutputWithAReadOnlyMapping(t *testing.T) {
	t.Parallel()
	knownbug.ExpectViolationInAttempts(t, "E302", symptomEIO, maxAttemptCount, func(t *testing.T) error {
		c := startCluster(t, 2)
		file := testfs.OpenFile(t, c.GetMount(0, "tmp"), os.O_CREATE|os.O_RDWR|os.O_TRUNC)
		testfs.WriteAt(t, file, 0, "complete")
		mapping, err := unix.Mmap(int(file.Fd()), 0, len("complete"), unix.PROT_READ, unix.MAP_PRIVATE)
		require.NoError(t, err)
		defer func() { require.NoError(t, unix.Munmap(mapping)) }()
		require.NoError(t, testfs.CopyInKernel(make([]byte, len(mapping)), mapping))
		require.NoError(t, file.Close())
		require.NoError(t, os.Rename(c.GetMount(0, "tmp"), c.GetMount(0, "out")))
		return c.checkContentAfterCrash("out", "complete")
	})
}

func TestCrashOfTheFirstAppenderKeepsASharedLogReadable(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	startWriter(t, c.GetMount(0, "log"), os.O_APPEND, "first\n")
	startWriter(t, c.GetMount(2, "log"), os.O_APPEND, "second\n")
	time.Sleep(3 * time.Second)
	require.NoError(t, c.checkContentAfterCrash("log", "first\nsecond\n"))
}

func TestCrashKeepsASharedLogWithASyncedAppenderReadable(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	startWriter(t, c.GetMount(2, "log"), os.O_APPEND, "first\n").Require(testfs.Call{Operation: testfs.Fsync})
	startWriter(t, c.GetMount(0, "log"), os.O_APPEND, "second\n")
	time.Sleep(3 * time.Second)
	require.NoError(t, c.checkContentAfterCrash("log", "first\nsecond\n"))
}

func TestProgramReadsItsLogAfterACrash(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2)
	testfs.WriteFile(t, c.GetMount(0, "log"), "earlier run\n")
	startWriter(t, c.GetMount(0, "log"), os.O_APPEND, "step\n")
	c.crashNode(0)
	_, err := os.ReadFile(c.GetMount(1, "log"))
	knownbug.ExpectViolation(t, "E304", symptomEIO, err)
}

// These are the steps of docs/runbook.md for an owner without access to the store.
func TestOwnerFindsAndAcceptsTheMarkedFilesOfADirectory(t *testing.T) {
	t.Parallel()
	testfs.SkipUnlessRoot(t)
	testfs.SkipWithoutPrograms(t, "setpriv", "setfattr")
	c := startCluster(t, 2)
	testfs.RunScript(t, c.GetMount(0), `mkdir -p run/logs; for name in whole update logs/step; do echo old > run/$name; done; chown -R 1000 run`)
	startWriter(t, c.GetMount(0, "run/logs/step"), os.O_APPEND, "step\n")
	startWriter(t, c.GetMount(0, "run/update"), 0, "new")
	c.crashNode(0)
	require.ErrorIs(t, os.Rename(c.GetMount(1, "run"), c.GetMount(1, "archive")), unix.EIO)
	require.Regexp(t, `inode \d+ \S+(step|update)\S+ the file is incomplete.*lost-writes accept`, c.GetNode(1).ReadLog())

	const asOwner = "setpriv --reuid 1000 --regid 1000 --clear-groups "
	listing := testfs.RunScript(t, c.GetMount(1), "LC_ALL=C "+asOwner+`find run -type f -exec sync {} + 2>&1 | cut -d "'" -f 2 | sort || true`)
	require.Equal(t, []string{"run/logs/step", "run/update"}, strings.Fields(listing))
	testfs.RunScript(t, c.GetMount(1), asOwner+"setfattr -x user.leasefs.lost_writes run/logs/step run/update")
	require.NoError(t, os.Rename(c.GetMount(1, "run"), c.GetMount(1, "archive")))
}

// Until the mprotect, which sends no request, this equals a read-only mapping of a complete output.
func TestCrashMarksAClosedOutputWhoseMappingBecomesWritable(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2)
	file := testfs.OpenFile(t, c.GetMount(0, "out"), os.O_CREATE|os.O_RDWR|os.O_TRUNC)
	testfs.WriteAt(t, file, 0, "complete")
	mapping, err := unix.Mmap(int(file.Fd()), 0, len("complete"), unix.PROT_READ, unix.MAP_SHARED)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(mapping)) }()
	require.NoError(t, file.Close())
	require.NoError(t, testfs.CopyInKernel(make([]byte, len(mapping)), mapping))
	require.NoError(t, unix.Mprotect(mapping, unix.PROT_READ|unix.PROT_WRITE))
	require.NoError(t, testfs.CopyInKernel(mapping, []byte("part")))
	c.crashNode(0)
	_, err = os.ReadFile(c.GetMount(1, "out"))
	require.ErrorIs(t, err, unix.EIO)
}

func TestCrashKeepsAClosedFileThatWasTruncatedByPathBesideAnUnusedDescriptor(t *testing.T) {
	t.Parallel()
	testfs.SkipWithoutPrograms(t, "perl")
	c := startCluster(t, 2)
	testfs.WriteFile(t, c.GetMount(0, "state"), "old")
	// The child exits after the shell.
	require.Empty(t, testfs.StartShell(t, c.GetMount(0)).Execute(`cd "$1"; perl -e 'open(my $unused, "+<", "state") or die; truncate("state", 0) or die;
		if (!fork) { sleep 1 while kill 0, $ARGV[0]; exit }' $$; printf complete >> state`))
	require.NoError(t, c.checkContentAfterCrash("state", "complete"))
}
