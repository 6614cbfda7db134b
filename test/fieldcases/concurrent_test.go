package fieldcases

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

var largeDirectorySize = flag.Int("large-directory", 3000, "number of files in the large directory case")

// runScripts runs script in each of directories at once, with the directory's index as $1.
func runScripts(t *testing.T, script string, directories ...string) {
	t.Helper()
	testfs.RunConcurrently(t, len(directories), func(index int) error {
		_, err := testfs.TryScript(t.Context(), directories[index], script, fmt.Sprint(index))
		return err
	})
}

func TestConcurrentPublication(t *testing.T) {
	suite := testfs.NewSuite(t, 2)
	const listDirectory = "ls -lni --time-style=full-iso"

	suite.Run("listings converge after ls -l in a loop", func(t *testing.T, a, b string) {
		testfs.RepeatDuring(t, func() error {
			_, err := testfs.TryScript(t.Context(), b, listDirectory)
			return err
		}, func() error {
			_, err := testfs.TryScript(t.Context(), a, `for n in {1..1000}; do echo "$n" > "$n"; done`)
			return err
		})
		require.Len(t, testfs.ListNames(t, b), 1000)
		require.Equal(t, testfs.RunScript(t, a, listDirectory), testfs.RunScript(t, b, listDirectory))
	})

	suite.Run("a marker file implies whole outputs", func(t *testing.T, a, b string) {
		const outputCount = 100
		generateOutput := func(index int) []byte { return testfs.GenerateBytes(index, 1+index*1000) }
		testfs.RunConcurrently(t, 2, func(side int) error {
			if side == 0 {
				var group errgroup.Group
				for index := range outputCount {
					group.Go(func() error { return os.WriteFile(fmt.Sprint(a, "/", index), generateOutput(index), 0o644) })
				}
				return errors.Join(group.Wait(), testfs.TryOpen(a+"/done", unix.O_CREAT))
			}
			// Reading unfinished outputs gives the caches every chance to hold a partial version.
			for index, deadline := 0, time.Now().Add(testfs.Timeout); unix.Access(b+"/done", unix.F_OK) != nil; index++ {
				if time.Now().After(deadline) {
					return errors.New("timeout waiting for the marker file")
				}
				_, _ = os.ReadFile(fmt.Sprint(b, "/", index%outputCount))
			}
			for index := range outputCount {
				if actual, err := os.ReadFile(fmt.Sprint(b, "/", index)); err != nil || !bytes.Equal(actual, generateOutput(index)) {
					return errors.Join(fmt.Errorf("output %d is not whole at %d bytes", index, len(actual)), err)
				}
			}
			return nil
		})
	})

	for name, replace := range map[string]func(directory string) error{
		"rename": func(directory string) error { return os.Rename(directory+"/temporary", directory+"/f") },
		"exchange and unlink": func(directory string) error {
			err := unix.Renameat2(unix.AT_FDCWD, directory+"/temporary", unix.AT_FDCWD, directory+"/f", unix.RENAME_EXCHANGE)
			return errors.Join(err, os.Remove(directory+"/temporary"))
		},
	} {
		suite.Run("a reader sees whole versions under "+name, func(t *testing.T, a, b string) {
			generateVersion := func(version int) []byte { return testfs.GenerateBytes(version, version*100) }
			testfs.WriteFile(t, a+"/f", generateVersion(1))
			lastVersion := 1
			testfs.RepeatDuring(t, func() error {
				actual, err := os.ReadFile(b + "/f")
				version := len(actual) / 100
				if err != nil || version < lastVersion || !bytes.Equal(actual, generateVersion(version)) {
					return errors.Join(fmt.Errorf("read %d bytes after version %d", len(actual), lastVersion), err)
				}
				lastVersion = version
				return nil
			}, func() (err error) {
				for version := 2; version <= 300 && err == nil; version++ {
					err = errors.Join(os.WriteFile(a+"/temporary", generateVersion(version), 0o644), replace(a))
				}
				return err
			})
		})
	}

	suite.Run("a moved directory is readable while its old parent is busy", func(t *testing.T, a, b string) {
		testfs.RunScript(t, a, "mkdir work done")
		testfs.RepeatDuring(t, func() error { return errors.Join(unix.Mkdir(b+"/work/busy", 0o755), unix.Rmdir(b+"/work/busy")) }, func() (err error) {
			for task := 0; task < 10 && err == nil; task++ {
				work, done := fmt.Sprint("/work/", task), fmt.Sprint("/done/", task)
				err = errors.Join(os.MkdirAll(a+work+"/d", 0o755), testfs.TryOpen(b+work+"/d/f", unix.O_CREAT),
					unix.Rename(a+work, a+done), testfs.TryOpen(b+done+"/d/f", unix.O_RDONLY))
			}
			return err
		})
	})

	suite.Run("O_CREAT never fails while another mount removes and creates the name", func(t *testing.T, a, b string) {
		testfs.RepeatDuring(t, func() error { return testfs.TryOpen(b+"/f", unix.O_CREAT|unix.O_RDWR) }, func() (err error) {
			for round := 0; round < 200 && err == nil; round++ {
				err = errors.Join(os.WriteFile(a+"/f", []byte("x"), 0o644), os.Remove(a+"/f"))
			}
			return err
		})
	})

	suite.Run("mkdir -p of the same directories", func(t *testing.T, a, b string) {
		runScripts(t, `for n in {1..500}; do mkdir -p "$((n % 20))/$n"; : > "$((n % 20))/$n/$1"; done`, a, b)
		require.Equal(t, "1000\n", testfs.RunScript(t, a, "find . -type f | wc -l"))
	})

	suite.Run("cold listing of a large directory", func(t *testing.T, a, b string) {
		expected := testfs.CreateEmptyFiles(t, a, *largeDirectorySize)
		start := time.Now()
		listing := testfs.RunScript(t, b, "ls -l")
		t.Logf("ls -l of %d files took %v", len(expected), time.Since(start))
		require.Equal(t, expected, regexp.MustCompile(`file-\d+`).FindAllString(listing, -1))
	})
}

func TestConcurrentAppends(t *testing.T) {
	suite := testfs.NewSuite(t, 3)
	const lineCount = 150
	for name, script := range map[string]string{
		"one open per line":   `for n in {1..150}; do echo "$1:$n:" >> log; done`,
		"one open per writer": `for n in {1..150}; do echo "$1:$n:"; done >> log`,
		"lines across pages":  `for n in {1..150}; do printf "$1:$n:%03000d\n" 0 >> log; done`,
	} {
		suite.RunOnAllMounts(name, func(t *testing.T, directories []string) {
			testfs.WriteFile(t, directories[2]+"/log", "")
			follower := testfs.OpenFile(t, directories[2]+"/log", unix.O_RDONLY)
			var followed bytes.Buffer
			follow := func() error {
				_, err := io.Copy(&followed, follower)
				return err
			}
			const writerCount = 4
			testfs.RepeatDuring(t, follow, func() error {
				var group errgroup.Group
				for writer := range writerCount {
					group.Go(func() error {
						_, err := testfs.TryScript(t.Context(), directories[writer%2], script, fmt.Sprint(writer))
						return err
					})
				}
				return group.Wait()
			})
			require.NoError(t, follow())
			for _, directory := range directories {
				testfs.RequireContent(t, directory+"/log", followed.Bytes())
			}
			counts := map[string]int{}
			pattern := regexp.MustCompile(`^(\d):(\d+):(0*)\n$`)
			for line := range strings.Lines(followed.String()) {
				match := pattern.FindStringSubmatch(line)
				require.NotNil(t, match, "malformed line %.80q", line)
				counts[match[1]]++
				require.Equal(t, fmt.Sprint(counts[match[1]]), match[2], "line number of writer %s", match[1])
				require.Contains(t, []int{0, 3000}, len(match[3]))
			}
			require.Equal(t, map[string]int{"0": lineCount, "1": lineCount, "2": lineCount, "3": lineCount}, counts)
		})
	}
}

func TestRandomLinksAndRenamesLeaveNothing(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	initialFreeBytes := testfs.GetFreeBytes(t, cluster.GetMount(0))
	roots := testfs.JoinEach(cluster.ListMounts(), "tree")
	testfs.MakeDirectory(t, roots[0])
	expectedErrors := []error{unix.ENOENT, unix.EEXIST, unix.ENOTEMPTY, unix.EINVAL}
	testfs.RunConcurrently(t, 8, func(worker int) error {
		random := rand.New(rand.NewPCG(uint64(worker), 0))
		generateDirectory := func() string { return roots[worker%2] + []string{"/p", "/q", "/p/q", "/q/p"}[random.IntN(4)] }
		generateFile := func() string { return fmt.Sprint(generateDirectory(), "/", random.IntN(3)) }
		operations := []func() error{
			func() error { return os.WriteFile(generateFile(), testfs.GenerateBytes(worker, 20000), 0o644) },
			func() error { return unix.Link(generateFile(), generateFile()) },
			func() error { return unix.Rename(generateFile(), generateFile()) },
			func() error { return unix.Unlink(generateFile()) },
			func() error { return unix.Mkdir(generateDirectory(), 0o755) },
			func() error { return unix.Rename(generateDirectory(), generateDirectory()) },
			func() error { return unix.Rmdir(generateDirectory()) },
		}
		for range 300 {
			index := random.IntN(len(operations))
			err := operations[index]()
			if err != nil && !slices.ContainsFunc(expectedErrors, func(expected error) bool { return errors.Is(err, expected) }) {
				return errors.Join(fmt.Errorf("operation %d", index), err)
			}
		}
		return nil
	})
	cluster.Fsck()
	testfs.RunScript(t, cluster.GetMount(1), "rm -r tree")
	require.Empty(t, testfs.ListNames(t, cluster.GetMount(0)))
	testfs.WaitForFreeBytes(t, cluster.GetMount(0), initialFreeBytes)
	cluster.Fsck()
}
