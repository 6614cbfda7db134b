package bench

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func flipByte(data []byte, index int) []byte {
	data = slices.Clone(data)
	data[index] ^= 1
	return data
}

func TestVerifyFileDetectsEachDeviation(t *testing.T) {
	const key, size = 7, 2*blockSize + 100
	generator := newContent(1)
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, generator.createFile(newCPath(path), key, size, true))
	require.NoError(t, generator.verifyFile(newCPath(path), key, size))
	require.ErrorIs(t, generator.verifyFile(newCPath(path), key+1, size), errWrongAnswer)
	require.ErrorIs(t, newContent(2).verifyFile(newCPath(path), key, size), errWrongAnswer)
	require.ErrorIs(t, generator.verifyFile(newCPath(path+"-missing"), key, size), errWrongAnswer)
	original, err := os.ReadFile(path)
	require.NoError(t, err)
	for name, data := range map[string][]byte{
		"first byte":     flipByte(original, 0),
		"last byte":      flipByte(original, size-1),
		"truncated":      original[:size-1],
		"extended":       append(slices.Clone(original), 0),
		"zeroes":         make([]byte, size),
		"swapped blocks": slices.Concat(original[blockSize:2*blockSize], original[:blockSize], original[2*blockSize:]),
	} {
		require.NoError(t, os.WriteFile(path, data, 0o644))
		require.ErrorIs(t, generator.verifyFile(newCPath(path), key, size), errWrongAnswer, name)
	}
}

func TestVerifyFileDetectsDataBeyondTheReportedSize(t *testing.T) {
	// fstat reports size 0 for this file, and read returns data.
	require.ErrorContains(t, newContent(1).verifyFile(newCPath("/proc/self/stat"), 1, 0), "read 1 bytes, expected 0")
}

func TestFileCycleDoesNotAllocate(t *testing.T) {
	generator, root := newContent(1), t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(root, "d0"), 0o755))
	published := publishedFile{Size: 3000}
	reader := localVerifier{content: generator, root: root}
	var path cPath
	var err error
	allocations := testing.AllocsPerRun(100, func() {
		published.Sequence++
		path = published.formatPath(path, root, finalSuffix)
		if err == nil {
			err = generator.createFile(path, published.getKey(), published.Size, false)
		}
		if err == nil {
			_, err = reader.verify(published)
		}
		if err == nil {
			err = unlinkPath(path)
		}
	})
	require.NoError(t, err)
	require.Zero(t, allocations)
}
