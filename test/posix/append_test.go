package posix

import (
	"bytes"
	"errors"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/testfs"
)

// sharedAppendContent is what openSharedAppenders writes.
const sharedAppendContent = "abababab"

// openSharedAppenders opens the file f on both mounts, and alternates appends between them.
func openSharedAppenders(t *testing.T, a, b string) []*os.File {
	files := []*os.File{
		testfs.OpenFile(t, a+"/f", unix.O_CREAT|unix.O_RDWR|unix.O_APPEND),
		testfs.OpenFile(t, b+"/f", unix.O_RDWR|unix.O_APPEND),
	}
	for index := range len(sharedAppendContent) {
		_, err := files[index%2].WriteString(sharedAppendContent[index : index+1])
		require.NoError(t, errors.Join(err, files[index%2].Sync()))
	}
	return files
}

// TestOperationsBetweenSharedAppends changes a file in other ways while two mounts append to it.
func TestOperationsBetweenSharedAppends(t *testing.T) {
	suite := testfs.NewSuite(t, 2)
	for script, expected := range map[string]string{
		"truncate -s 3 f":                 "aba",
		"truncate -s 9 f":                 sharedAppendContent + "\x00",
		": > f":                           "",
		"printf XY 1<> f":                 "XYababab",
		"fallocate -p -o 1 -l 2 f":        "a\x00\x00babab",
		"chmod 600 f":                     sharedAppendContent,
		"touch -d @5 f":                   sharedAppendContent,
		"mv f g":                          sharedAppendContent,
		"ln f g; rm f":                    sharedAppendContent,
		"rm f":                            sharedAppendContent,
		"cp f g; cat g >> f":              sharedAppendContent + sharedAppendContent,
		"cp --sparse=always f g; cmp f g": sharedAppendContent,
	} {
		suite.Run(script, func(t *testing.T, a, b string) {
			files := openSharedAppenders(t, a, b)
			testfs.RunScript(t, a, script)
			for _, file := range files {
				testfs.RequireDescriptorContent(t, file, expected)
				_, err := file.WriteString("z")
				require.NoError(t, err)
				expected += "z"
				testfs.RequireDescriptorContent(t, file, expected)
				require.NoError(t, file.Sync())
			}
			testfs.RequireBytes(t, expected, readByMapping(t, files[0]), "mapping")
		})
	}
}

// A FUSE request holds 256 pages, which is 1020 KiB from a buffer of any alignment.
func TestLargeAppendsStayWhole(t *testing.T) {
	const recordSize, recordCount = 1020 * kib, 8
	testfs.NewSuite(t, 2).Run("two mounts", func(t *testing.T, a, b string) {
		files := []*os.File{
			testfs.OpenFile(t, a+"/f", unix.O_CREAT|unix.O_WRONLY|unix.O_APPEND),
			testfs.OpenFile(t, b+"/f", unix.O_WRONLY|unix.O_APPEND),
		}
		testfs.RunConcurrently(t, 2, func(side int) (err error) {
			record := bytes.Repeat([]byte{"ab"[side]}, recordSize+1)[1:]
			for index := 0; index < recordCount && err == nil; index++ {
				_, err = files[side].Write(record)
			}
			return errors.Join(err, files[side].Close())
		})
		content, err := os.ReadFile(a + "/f")
		require.NoError(t, err)
		require.Equal(t, 2*recordCount*recordSize, len(content))
		for record := range slices.Chunk(content, recordSize) {
			require.Equal(t, recordSize, bytes.Count(record, record[:1]), "bytes of one writer in a record")
		}
	})
}
