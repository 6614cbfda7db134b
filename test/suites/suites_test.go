package suites

import (
	"flag"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

var (
	pjdfstestDirectory     = flag.String("pjdfstest", "", "absolute path of a built checkout of pjdfstest")
	usesExec               = flag.Bool("exec", false, "run pjdfstest under 'leasefs exec'")
	fsxProgram             = flag.String("fsx", "", "absolute path of the fsx program of xfstests")
	fsxProcessCount        = flag.Int("fsx-processes", 4, "number of fsx processes, each with its own file and seed")
	fsxOperationCount      = flag.Int("fsx-operations", 10000, "number of operations per fsx process")
	fsstressProgram        = flag.String("fsstress", "", "absolute path of the fsstress program of xfstests")
	fsstressOperationCount = flag.Int("fsstress-operations", 2000, "number of operations per fsstress process")
)

func skipWithoutPath(t *testing.T, flagName string) {
	if flag.Lookup(flagName).Value.String() == "" {
		t.Skipf("the flag -%s is not set", flagName)
	}
}

// pjdfstestExceptions lists the assertions that fail by design.
var pjdfstestExceptions = map[string][]int{
	"rename/24.t": {4, 5, 8, 9}, // The link count of a directory is always 1.
}

func TestPjdfstest(t *testing.T) {
	skipWithoutPath(t, "pjdfstest")
	testfs.SkipUnlessRoot(t)
	scripts, err := filepath.Glob(*pjdfstestDirectory + "/tests/*/*.t")
	require.NoError(t, err)
	require.NotEmpty(t, scripts)
	var assertionCount atomic.Int64
	t.Cleanup(func() { t.Logf("%d assertions in %d scripts", assertionCount.Load(), len(scripts)) })
	suite := testfs.NewSuite(t, 2)
	shell := []string{"sh"}
	if *usesExec {
		shell = []string{harness.GetBinary(t), "exec", "--library-dir", harness.CreateDirectory(t), "sh"}
	}
	resultPattern := regexp.MustCompile(`(?m)^(not )?ok \d+.*$`)
	for _, script := range scripts {
		name := strings.TrimPrefix(script, *pjdfstestDirectory+"/tests/")
		suite.Run(name, func(t *testing.T, a, _ string) {
			output := testfs.RunScript(t, a, `"$@"`, slices.Concat(shell, []string{script})...)
			results := resultPattern.FindAllStringSubmatch(output, -1)
			require.Contains(t, "\n"+output, fmt.Sprintf("\n1..%d\n", len(results)), "the script must run its whole plan")
			var failures []int
			for index, result := range results {
				// The script marks with TODO what it expects to fail on Linux.
				if result[1] != "" && !strings.Contains(result[0], "# TODO") {
					failures = append(failures, index+1)
					t.Log(result[0])
				}
			}
			require.Equal(t, pjdfstestExceptions[name], failures, "numbers of the failed assertions")
			t.Logf("%d assertions", len(results))
			assertionCount.Add(int64(len(results)))
		})
	}
}

func TestFsx(t *testing.T) {
	skipWithoutPath(t, "fsx")
	suite := testfs.NewSuite(t, 4)
	for index := range *fsxProcessCount {
		suite.RunOnAllMounts(fmt.Sprint("seed ", index+1), func(t *testing.T, directories []string) {
			// Odd indexes use a file with several extent blocks. The option -c would drop the machine's page cache.
			options := []string{"", "-l 12582912"}[index%2]
			logDirectory := t.TempDir()
			output := testfs.RunScript(t, directories[index%4], `"$1" -q -N "$2" -S "$3" -P "$4" $5 file`,
				*fsxProgram, fmt.Sprint(*fsxOperationCount), fmt.Sprint(index+1), logDirectory, options)
			require.Contains(t, output, fmt.Sprintf("All %d operations completed A-OK", *fsxOperationCount))
			testfs.RunScript(t, directories[index%4], `cmp file "$1/file"`, directories[(index+1)%4])
		})
	}
}

func TestFsstress(t *testing.T) {
	skipWithoutPath(t, "fsstress")
	suite := testfs.NewSuite(t, 4)
	// All mounts use one directory, so that process N of each mount works on the same names.
	suite.RunOnAllMounts("four mounts", func(t *testing.T, directories []string) {
		testfs.RunConcurrently(t, len(directories), func(index int) error {
			// The operation sync would flush every file system of the machine.
			output, err := testfs.TryScript(t.Context(), t.TempDir(), `"$1" -v -d "$2" -p 4 -n "$3" -s "$4" -f sync=0`,
				*fsstressProgram, directories[index], fmt.Sprint(*fsstressOperationCount), fmt.Sprint(index+1))
			if line := faultPattern.FindString(output); line != "" {
				return fmt.Errorf("mount %d returned EIO, ENOTCONN or ESTALE without a fault: %s", index, line)
			}
			return err
		})
		const describeTree = `find . -printf '%p %y %i %m %n %s\n' -type f -exec cksum {} + | sort`
		expected := testfs.RunScript(t, directories[0], describeTree)
		require.NotEmpty(t, testfs.ListNames(t, directories[0]+"/p0"))
		for _, directory := range directories[1:] {
			testfs.RequireBytes(t, expected, []byte(testfs.RunScript(t, directory, describeTree)), "listing of "+directory)
		}
	})
}

// faultPattern matches a log line of fsstress for an operation whose last field is an errno.
var faultPattern = regexp.MustCompile(`(?m)^\d+/\d+: (creat|mkdir|mknod|link|symlink|rename|unlink|rmdir|stat|read|write|truncate|chown|fsync)\b.* (5|107|116)$`)
