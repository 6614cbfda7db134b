// Package symlink resolves the path of an output file that a rename will replace.
package symlink

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// maxLinkCount is the kernel's MAXSYMLINKS.
const maxLinkCount = 40

// ResolveOutputPath follows the symbolic links at path to a regular file, which need not exist. It refuses a link
// whose owner is neither the caller nor root, because that user could redirect the output onto any file of the caller.
func ResolveOutputPath(path string) (string, error) {
	for range maxLinkCount + 1 {
		// Split, unlike Dir, keeps a ".." that follows a link to a directory.
		directory, name := filepath.Split(path)
		directory, err := filepath.EvalSymlinks(cmp.Or(directory, "."))
		if err != nil {
			return "", err
		}
		path = filepath.Join(directory, name)
		switch target, err := readTrustedLink(path); {
		case err != nil:
			return "", err
		case target == "":
			return path, nil
		case filepath.IsAbs(target):
			path = target
		default:
			path = directory + "/" + target
		}
	}
	return "", &fs.PathError{Op: "resolve", Path: path, Err: unix.ELOOP}
}

// readTrustedLink returns "" if path is a regular file or absent. It reads the owner and the target through one
// descriptor, so that both belong to the same link.
func readTrustedLink(path string) (string, error) {
	file, err := os.OpenFile(path, unix.O_PATH|unix.O_NOFOLLOW, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	} else if err != nil {
		return "", err
	}
	defer file.Close()
	var stat unix.Stat_t
	switch err := unix.Fstat(int(file.Fd()), &stat); {
	case err != nil:
		return "", &fs.PathError{Op: "stat", Path: path, Err: err}
	case stat.Mode&unix.S_IFMT == unix.S_IFREG:
		return "", nil
	case stat.Mode&unix.S_IFMT != unix.S_IFLNK:
		return "", fmt.Errorf("%q is not a regular file", path)
	case stat.Uid != 0 && int(stat.Uid) != os.Geteuid():
		return "", fmt.Errorf("symbolic link %q belongs to uid %d, expected the caller or root", path, stat.Uid)
	}
	target := make([]byte, unix.PathMax)
	length, err := unix.Readlinkat(int(file.Fd()), "", target)
	if err != nil {
		return "", &fs.PathError{Op: "readlink", Path: path, Err: err}
	}
	return string(target[:length]), nil
}
