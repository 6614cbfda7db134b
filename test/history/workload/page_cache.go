package workload

import (
	"cmp"
	"errors"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/history"
)

// pageCacheCopiers copy the first word of source to target by calls that can use the kernel's page cache.
// Such a call is atomic only within one page.
var pageCacheCopiers = []struct {
	name     string
	copyWord func(target, source int) error
}{
	{"sendfile", copyWordBySendfile},
	{"mmap", copyWordByMapping},
}

func copyWordBySendfile(target, source int) error {
	_, err := unix.Sendfile(target, source, new(int64), history.WordSize)
	return err
}

// copyWordByMapping lets the kernel load from the mapping, so that an I/O error raises no SIGBUS.
func copyWordByMapping(target, source int) error {
	mapping, err := unix.Mmap(source, 0, history.WordSize, unix.PROT_READ, unix.MAP_SHARED)
	if errors.Is(err, unix.ENODEV) { // Before Linux 6.6. A private mapping without stores has the same pages.
		mapping, err = unix.Mmap(source, 0, history.WordSize, unix.PROT_READ, unix.MAP_PRIVATE)
	}
	if err != nil {
		return err
	}
	if _, err = unix.Write(target, mapping); errors.Is(err, unix.EFAULT) {
		err = unix.EIO
	}
	return cmp.Or(err, unix.Munmap(mapping))
}

// recordPageCacheRead opens the file request.Object, and records the stamp of its first word as that of the whole range.
func (c *client) recordPageCacheRead(request operation) {
	copier := pageCacheCopiers[c.random.IntN(len(pageCacheCopiers))]
	request.Name = copier.name
	c.recordFileCall(request, request.Object, unix.O_RDONLY, false, func(fd int, result *operation) error {
		target, err := unix.MemfdCreate("word", unix.MFD_CLOEXEC)
		if err != nil {
			return err
		}
		word := operation{Length: history.WordSize}
		err = cmp.Or(copier.copyWord(target, fd), readRange(target, &word), unix.Close(target))
		for _, run := range word.Runs {
			result.Runs = append(result.Runs, history.Run{Stamp: run.Stamp, Length: result.Length})
		}
		return err
	})
}
