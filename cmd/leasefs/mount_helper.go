package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/pflag"

	"github.com/leasefs/leasefs/internal/node"
)

// mountHelperName is the name of the link to this program that mount(8) runs for the type leasefs.
const mountHelperName = "mount.leasefs"

// mountHelperPath replaces the variable PATH, which mount(8) removes. Fence agents need it for their own programs too.
const mountHelperPath = "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin"

// userspaceMountOptions are interpreted by mount(8) or systemd, as are all that start with "x-".
var userspaceMountOptions = []string{"defaults", "rw", "auto", "noauto", "nofail", "_netdev", "nouser", "comment"}

// resolveMountHelperLink returns the path to which the link helperPath leads, without resolving a further link, which a reload must follow.
func resolveMountHelperLink(helperPath string) string {
	path, err := exec.LookPath(helperPath)
	for err == nil && filepath.Base(path) == mountHelperName {
		directory, directoryErr := filepath.EvalSymlinks(filepath.Dir(path))
		if path, err = os.Readlink(path); !filepath.IsAbs(path) {
			path, err = filepath.Join(directory, path), errors.Join(err, directoryErr)
		}
	}
	if err != nil {
		return "leasefs"
	}
	return path
}

// isMountService reports whether source is that of a mount unit from leasefs-generator.
func isMountService(source string) bool {
	return strings.HasPrefix(source, "leasefs-mount@") && strings.HasSuffix(source, ".service")
}

// startMountService reserves mountPoint unless options has noreserve, and returns once service serves it or has failed.
func startMountService(ctx context.Context, service, mountPoint, options string) error {
	if !slices.Contains(strings.Split(options, ","), "noreserve") {
		if err := node.ReserveMountPoint(mountPoint); err != nil {
			return err
		}
	}
	command := exec.CommandContext(ctx, "systemctl", "start", service)
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	if err := command.Run(); err != nil {
		return fmt.Errorf("start %s: %w", service, err)
	}
	return nil
}

// translateMountHelperArguments converts "DISK MOUNTPOINT [-snv] [-o OPTIONS]" to the arguments of the mount
// command. An option KEY=VALUE becomes the flag --KEY=VALUE, and one without a value goes to the kernel.
func translateMountHelperArguments(arguments []string) ([]string, error) {
	flags := pflag.NewFlagSet(mountHelperName, pflag.ContinueOnError)
	options := flags.StringArrayP("options", "o", nil, "comma-separated options")
	flags.BoolP("sloppy", "s", false, "ignored")
	flags.BoolP("no-mtab", "n", false, "ignored")
	flags.BoolP("verbose", "v", false, "ignored")
	if err := flags.Parse(arguments); err != nil {
		return nil, err
	}
	if flags.NArg() != 2 {
		return nil, fmt.Errorf("usage: %s DISK MOUNTPOINT [-o OPTION,...]", mountHelperName)
	}
	translated := []string{"mount", "--detach", "--disk=" + flags.Arg(0)}
	for option := range strings.SplitSeq(strings.Join(*options, ","), ",") {
		key, value, hasValue := strings.Cut(option, "=")
		switch {
		case option == "" || slices.Contains(userspaceMountOptions, key) || strings.HasPrefix(key, "x-"):
		case option == "remount":
			return nil, errors.New("the option remount is not supported: unmount, then mount again")
		case hasValue:
			translated = append(translated, "--"+strings.ReplaceAll(key, "_", "-")+"="+value)
		default:
			translated = append(translated, "--options="+option)
		}
	}
	return append(translated, "--", flags.Arg(1)), nil
}
