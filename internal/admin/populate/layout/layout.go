// Package layout defines the names and content of the files of bench populate. File number i is at
// i÷1,000,000/i÷1,000/i, with each component padded with zeros: 0001/0001234/0001234567.
package layout

import (
	"bytes"
	"fmt"
)

// FanOut is the number of files in a directory, and of directories in a group.
const FanOut = 1000

// GetGroupName returns the name of a group of directories.
func GetGroupName(groupIndex int64) string { return fmt.Sprintf("%04d", groupIndex) }

// GetDirectoryName returns the name of a directory of files.
func GetDirectoryName(directoryIndex int64) string { return fmt.Sprintf("%07d", directoryIndex) }

// GetFileName returns the name of a file.
func GetFileName(fileIndex int64) string { return fmt.Sprintf("%010d", fileIndex) }

// GetPath returns the path of a file below the top directory.
func GetPath(fileIndex int64) string {
	return GetGroupName(fileIndex/FanOut/FanOut) + "/" + GetDirectoryName(fileIndex/FanOut) + "/" + GetFileName(fileIndex)
}

// GetContent returns size bytes that repeat the name of a file.
func GetContent(fileIndex, size int64) []byte {
	name := GetFileName(fileIndex)
	return bytes.Repeat([]byte(name), int(size)/len(name)+1)[:size]
}
