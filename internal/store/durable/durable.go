// Package durable has the file operations of the store that must survive a power loss.
package durable

import (
	"errors"
	"io"
	"os"
	"path/filepath"
)

// WriteFile creates or replaces path with content and syncs the file, but not its directory.
func WriteFile(path string, content io.Reader) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(file, content)
	return errors.Join(err, file.Sync(), file.Close())
}

// SyncDirectory makes the entries of directory durable.
func SyncDirectory(directory string) error {
	file, err := os.Open(directory)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// Rename renames source to target and syncs the directory of target.
func Rename(source, target string) error {
	if err := os.Rename(source, target); err != nil {
		return err
	}
	return SyncDirectory(filepath.Dir(target))
}
