package main

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRecordStartsDuringFault(t *testing.T) {
	directory, outputPath := filepath.Join(t.TempDir(), "run"), filepath.Join(t.TempDir(), "record.jsonl")
	command := newRecordCommand()
	command.SilenceUsage, command.SilenceErrors = true, true
	command.SetArgs([]string{directory, "--nodes", "1", "--duration", "10ms", "--output", outputPath})
	require.ErrorIs(t, command.Execute(), fs.ErrNotExist)

	// The ELOOP of this link replaces the EIO of a node that is being fenced.
	require.NoError(t, os.Symlink(directory, directory))
	require.NoError(t, command.Execute())
	require.FileExists(t, outputPath)
}
