Status: adopted.

# The mount point is reserved before anything can fail, and has its own configuration file

## Problem

1. `mount --keep-mount` mounted only after its join. At a boot with the store down, programs wrote to the local directory beneath, and the later mount hid those files.
2. systemd expands `EnvironmentFile=` as a glob. The instance of `/mnt/run-archive` is `mnt-run\x2darchive`, whose backslash the glob removes, so the optional file
   was not found and the unit mounted the default volume. The general fault is that an absent file selected a volume.

## Options

| Option | Result |
|---|---|
| Mount first, and block calls until the join | Not built. A failed start still needs a mount without a process, and calls would block before a start but fail after a crash |
| Mount, and close `/dev/fuse` at once | Chosen. The result is the mount of a dead node, which the join already replaces atomically |
| Reserve in `node.Run` | Too late for a missing configuration file or an unknown option, which end the command earlier |
| A required `EnvironmentFile=` without escapes | Still a glob, and a missing file fails the unit before any command can reserve the mount point |
| `--config /etc/leasefs/mounts%f.yaml` | Chosen. `%f` has no escapes, and an explicit file is required. It costs one link for each mount point at the upgrade |

## Evidence

The three tests of `test/cli/failed_start_test.go` failed before the change. The unit's test takes its command line from `systemd-analyze verify` of systemd 252.
No test runs the unit under a systemd manager. A program that starts before the unit still sees the directory beneath, as with any network file system; order it after `remote-fs.target`.
