// Package preload builds the library that passes a program's calls to package pathcall, and the environment that loads it.
package preload

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	_ "embed"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

//go:embed library/preload.c
var source []byte

const (
	mountsVariable = "LEASEFS_EXEC_MOUNTS"
	// installedPath is relative to the program. An upgrade keeps it, because running jobs pass it to their children.
	installedPath = "../../lib/leasefs/libleasefs.so"
	// rootCacheDirectory is readable by the users to which root's programs change.
	rootCacheDirectory = "/var/cache"
)

// getFileName returns a name for the library that changes with its source.
func getFileName() string {
	digest := sha256.Sum256(source)
	return fmt.Sprintf("libleasefs-%s-%x.so", runtime.GOARCH, digest[:8])
}

// FindLibrary returns the library in directory, and first builds it if it is missing. With an empty directory, it prefers the one that is
// installed with this program, and otherwise uses the user's cache.
func FindLibrary(ctx context.Context, directory string) (string, error) {
	if directory == "" {
		if program, err := os.Executable(); err == nil {
			if installed := filepath.Join(program, installedPath); unix.Access(installed, unix.R_OK) == nil {
				return installed, nil
			}
		}
		cache := rootCacheDirectory
		if os.Geteuid() != 0 {
			var err error
			if cache, err = os.UserCacheDir(); err != nil {
				return "", err
			}
		}
		directory = filepath.Join(cache, "leasefs")
	}
	path, err := filepath.Abs(filepath.Join(directory, getFileName()))
	if err != nil {
		return "", err
	} else if strings.ContainsAny(path, " :$") {
		return "", fmt.Errorf("the library's path is %q, but LD_PRELOAD allows no space, colon or dollar sign", path)
	} else if _, err := os.Stat(path); !errors.Is(err, os.ErrNotExist) {
		return path, err
	}
	return path, buildLibrary(ctx, path)
}

func buildLibrary(ctx context.Context, path string) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	directory, err := os.MkdirTemp(filepath.Dir(path), "build-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	output, compiler := filepath.Join(directory, "library"), strings.Fields(cmp.Or(strings.TrimSpace(os.Getenv("CC")), "cc"))
	// With -z now, no first call runs the dynamic linker, which a signal handler may have interrupted.
	command := exec.CommandContext(ctx, compiler[0], append(compiler[1:],
		"-std=gnu11", "-O2", "-shared", "-fPIC", "-fvisibility=hidden", "-Wl,-z,now", "-o", output, "-x", "c", "-")...)
	command.Stdin = bytes.NewReader(source)
	if messages, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("build %s, which needs a C compiler: %w\n%s", path, err, messages)
	}
	file, err := os.Open(output)
	if err != nil {
		return err
	} else if err := errors.Join(file.Chmod(0o644), file.Sync(), file.Close()); err != nil {
		return err
	}
	return os.Rename(output, path)
}

// ExtendEnvironment returns environment with the variables that load library for the present mounts of the FUSE subtype.
func ExtendEnvironment(environment []string, library, subtype string) ([]string, error) {
	mounts, err := mountinfo.GetMounts(mountinfo.FSTypeFilter("fuse."+subtype, "fuseblk."+subtype))
	if err != nil {
		return nil, fmt.Errorf("read the mount table: %w", err)
	}
	var lines strings.Builder
	for _, mount := range mounts {
		if !strings.Contains(mount.Mountpoint, "\n") {
			lines.WriteString(mount.Mountpoint + "\n")
		}
	}
	var libraries []string
	environment = slices.DeleteFunc(slices.Clone(environment), func(variable string) bool {
		value, isPreload := strings.CutPrefix(variable, "LD_PRELOAD=")
		if isPreload {
			libraries = strings.FieldsFunc(value, func(r rune) bool { return r == ' ' || r == ':' })
		}
		return isPreload || strings.HasPrefix(variable, mountsVariable+"=")
	})
	// The library makes system calls itself, so it has to follow the others.
	libraries = append(slices.DeleteFunc(libraries, func(other string) bool { return other == library }), library)
	return append(environment, "LD_PRELOAD="+strings.Join(libraries, ":"), mountsVariable+"="+lines.String()), nil
}
