package workload

import (
	"bytes"
	"encoding/binary"
	"path"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/history"
)

// recordList lists the directory request.Name of the group request.Object. A listing without an
// Object is checked only for errors.
func (c *client) recordList(request operation, answers ...unix.Errno) operation {
	request.Action = history.List
	return c.record(request, func(result *operation) error {
		fd, err := c.openPath(path.Join(request.Object, request.Name), unix.O_RDONLY|unix.O_DIRECTORY)
		if err != nil {
			return acceptAnswer(result, err, answers...)
		}
		defer unix.Close(fd)
		buffer := make([]byte, 32<<10)
		for isFirstPage := true; ; isFirstPage = false {
			count, err := unix.Getdents(fd, buffer)
			if err != nil && c.workload == history.Archives { // Only its directories are removed while they are listed.
				return acceptAnswer(result, err, answers...)
			}
			if err != nil || count == 0 {
				return err
			}
			result.IsPaged = !isFirstPage
			result.Entries = append(result.Entries, parseEntries(buffer[:count])...)
		}
	})
}

// parseEntries decodes linux_dirent64 records, without "." and "..".
func parseEntries(data []byte) []history.Entry {
	const lengthOffset, typeOffset, nameOffset = 16, 18, 19
	var entries []history.Entry
	for len(data) > 0 {
		length := binary.NativeEndian.Uint16(data[lengthOffset:])
		name, _, _ := bytes.Cut(data[nameOffset:length], []byte{0})
		if text := string(name); text != "." && text != ".." {
			entries = append(entries, history.Entry{
				Name: text, Inode: binary.NativeEndian.Uint64(data), IsDirectory: data[typeOffset] == unix.DT_DIR,
			})
		}
		data = data[length:]
	}
	return entries
}
