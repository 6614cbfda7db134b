Status: built. It replaces the refusal of Linux 6.1 in [stock-kernels.md](../stock-kernels.md).

# Kernels before Linux 6.6

## Problem

A node refused any kernel without five features, the newest of Linux 6.6. Sites that run pipelines have RHEL or Rocky 9 (5.14), Ubuntu 22.04 (5.15) or Debian 12 (6.1).

## What a node relies on

The columns come from the sources of 6.1.197 and 5.15.227, and from the user headers of RHEL 9.5 (5.14.0-503.40.1). "?" means that headers do not show it.
Distributions backport single features: Debian's 6.1 has two of 6.5 and 6.10, and RHEL reports FUSE 7.36 with flags of 7.38.

| Feature | Linux | 6.1 | 5.15 | RHEL | Probe | Without it |
|---|---|---|---|---|---|---|
| `fsopen`, `move_mount`, `open_tree`; `FUSE_EXPLICIT_INVAL_DATA` | 5.2 | Yes | Yes | Yes | The call | No mount |
| `pidfd_getfd`; `LOOP_CONFIGURE`, `STATX_MNT_ID`; `close_range`; `mount_setattr` | 5.6; 5.8; 5.9; 5.12 | Yes | Yes | Yes | Older than the next two | |
| `FUSE_HANDLE_KILLPRIV_V2` | 5.11 | Yes | Yes | Yes | INIT | No mount: a write could leave a setuid bit |
| `FUSE_SETXATTR_EXT` | 5.13 | Yes | Yes | Yes | INIT | No mount: an ACL could leave a setgid bit |
| `FOPEN_NOFLUSH` | 5.16 | Yes | No | Yes | None | The probes that need it look for dirty pages, which such a kernel cannot have |
| The group's exit status in `/proc/PID/stat` | 5.17 | Yes | No | ? | None | Without a quorum or a disk, a caller that is killed within `close` stays until that returns |
| `FUSE_TMPFILE` | 6.1 | Yes | No | No | None | The kernel gives `EOPNOTSUPP`, on which `tmpfile(3)` and Python use a name |
| `FUSE_CREATE_SUPP_GROUP` | 6.3 | No | No | Yes | INIT | The groups come from `/proc` alone |
| `FUSE_HAS_EXPIRE_ONLY` | 6.5 | Yes | No | Yes | INIT | No name is cached |
| `MOVE_MOUNT_BENEATH` | 6.5 | No | No | No | A call without descriptors | The new mount covers the dead one |
| `cachestat` | 6.5 | No | No | Yes | A call without a descriptor | Each change writes the stores to mappings back, to give them their time |
| `FUSE_DIRECT_IO_ALLOW_MMAP` | 6.6 | No | No | No | INIT | The kernel gives `ENODEV` for `MAP_SHARED` |
| `RWF_NOAPPEND` | 6.9 | No | No | No | None | The kernel gives `EOPNOTSUPP` |
| Queue entries of io_uring that another process can read | 6.10 | Yes | No | ? | The read | `EOPNOTSUPP` before any effect, for each transfer that the node [must identify](identified-callers.md): all writes, and on 5.15 also reads with `O_DIRECT` at least |
| `PROCMAP_QUERY` | 6.11 | No | No | No | The ioctl | The text of `maps` |
| Writeback without copies | 6.16 | No | No | No | INIT's minor version | [Probes](../mapped-pages.md), if there are shared mappings |
| `FUSE_SYNCFS` for `fuseblk` | 6.18 | No | No | No | The release | [A dirty page](syncfs.md), which works on all |

The node also needs `CONFIG_STACKTRACE` and `CONFIG_CROSS_MEMORY_ATTACH`, and three fixes that no probe can show. Both sources have them, and the change log of RHEL 9.2 lists the first two:

- The VFS strips the setgid bit of a new file (6.0).
- `fallocate` always takes the inode's lock (6.1).
- An interrupted revalidation keeps its dentry (6.5).

So the manual asks for a kernel with current updates. RHEL's source could not be had, and its kernel was not run.

## Shared mappings

| Option | Verdict |
|---|---|
| Open files through the page cache on such kernels | Not built. A `read` of cached pages sends no request, so a paused node would break promise 2 |
| The same for read-only descriptors, with `FUSE_AUTO_INVAL_DATA` | Not built. OPEN does not tell whether a mapping follows, so every reader would use a second data path, with its own proof |
| **Keep direct I/O, and let the kernel refuse** | Chosen. `fuse_file_mmap` fails before any request. The node names the affected programs in its log |

Older kernels do not drop pages around a direct write. The node already did that itself, so private mappings follow local and remote changes.

## A dead mount without MOVE_MOUNT_BENEATH

| Option | Verdict |
|---|---|
| Unmount, then mount | Not built. In between, programs write to the local directory |
| Mount on top, and then unmount the lower one through a descriptor | Impossible: `umount2` follows the path to the top mount |
| Always mount on top | Not built. A node that keeps crashing would add a mount and a loop device each time |
| **Keep one dead mount at the bottom, and replace the one above it** | Chosen. Between those two calls, the bottom one fails each access |

A node removes the covered mount at its exit, also after an outside `umount`. With `--keep-mount` that is the reservation of the mount point, which stays.

## Names without FUSE_EXPIRE_ONLY

The plain notification calls `d_invalidate`, which detaches the mounts below a directory, such as a container's. So no name gets a timeout, and none has to be withdrawn.
The notification is also the proof that a rename has released its directory's lock. For that the node sends the name `/`, which takes the lock and matches nothing.

## Tests

Both kernels ran in QEMU with `icount`: Debian's 6.1.0-61, and a small configuration of 5.15.227 from a public fork of the stable tree. That is not Ubuntu's build.

`TestRandomFaults` passed on both, with the bundled store, 3 mounts, an eighth of the usual rate and 60 s of faults: 6,684 operations and 22 faults on 6.1, and 6,470 and 21 on 5.15.
Its reads through a mapping use `MAP_PRIVATE` there.

The tests of `posix`, `fieldcases` and `promises`, about 390, ran from the cheapest on, for an hour on four cores. Most tests of shared mappings were left out.

| Outcome | 6.1 | 5.15 |
|---|---|---|
| Passed | 216 | 118 |
| Skipped | 9 | 3 |
| Needs a shared mapping | 23 | 10 |
| Needs io_uring, or `O_TMPFILE` | | 6, and 3 |
| Expects a known issue of `sendfile` that this kernel lacks | 3 | 1 |
| Expected one line in the mount table; now takes the last | 1 | 1 |
| Needs fanotify's permission events, which this build lacks | | 1 |
| See below | 1 | 2 |

- `TestExitWaitsForTheDiskUnlessItsJobIsKilled` hangs on 5.15. That fits the missing exit status above: the node cannot tell a kill from another thread's `exit(0)`, so it waits.
  A pending `SIGKILL` in a process of one thread would prove a kill; that is not built.
- `TestRemoteExchangeSwapsPathsInOneStep` once lost a mount below an exchanged directory on 5.15. That case then passed six times there, and 52 times on 7.3 with the features hidden. See [below](#a-late-revalidation-after-a-local-rename).
- `TestNodeThatDescendsFromAHolderSparesItself` failed in two of four runs on 6.1, because the node also killed a process named `leasefs`. The child that closes a probe's duplicate has the locked description until
  it runs, so the next listing can take it for a holder, on any kernel. Its death only repeats the close. The search now omits those children, and the test passed six of six runs on 6.1.

The hook `hide-kernel-features` removes the flags of INIT from bit 32 on, and `MOVE_MOUNT_BENEATH`. With that forced on Linux 7.3, those suites ran whole, with `cli` and `applications`: of 485 tests, 362 passed,
119 needed a shared mapping, three counted mounts, and one found [a bug of all kernels](../bugs/b36-stale-directory-mode.md#a-change-back-to-an-earlier-mode). `TestRandomFaults` passed at its full rate on both stores.
Those runs added Go's build cache to the affected programs.

## A late revalidation after a local rename

The lost mount was not reproduced on 5.15 itself, whose `fuse_dentry_revalidate` and `fuse_rename_common` do keep the dentries on the paths that the node uses. Reading the node's code gave two candidates.

| Candidate | Evidence | Change |
|---|---|---|
| The node took a caller that had not blocked after 20 ms of CPU time to have left its call, and so did not restart its LOOKUP | None: the limit was never reached in five runs on 6.1 | A LOOKUP is synchronous, so the node now waits while it is pending |
| The handler of a revalidation starts after a local exchange, or after a rename and a `mkdir` of the old name, and returns the name's new directory | With a delayed handler, the moved dentry was unhashed at the first attempt on 6.1 and 6.12, but not on 7.3. That explains the 52 passes | The first such LOOKUP adds the rename to the log of moves, which restarts the call |

Logging every local rename was not built: it would restart a lookup of each thread in the parent after each task's rename.
`TestLateRevalidationOfAReusedNameKeepsMounts` fails without the change only on those kernels, so CI runs it on 6.1.

The code shows three remaining cases, none of them tested: a caller that cannot be restarted, a handler that starts over 5 s after the rename, and one that finds no file after a rename that took over 200 ms or whose name was renamed again.

When the test's delay grew from 2 to 8 s, both its cases failed on 6.1, because the node forgot the rename after 5 s. The rename is now also kept until the handlers that are running at that time have ended.
After that change one of four cases still failed on 6.1. The cause was [the node's own walker](../bugs/0.7-late-lookup-of-the-walker.md).

## Guides

Slurm 22.05.8 ran with two `slurmd` on two mounts: ten jobs each read the whole output of their `afterok` dependency from the other mount. A job whose node was killed still completed, because its script ignored
the error; its successor then failed with `EIO`, and a rerun with the same `--output` cleared that.
Samba 4.17.12 ran with the example's settings and `smbclient`: uploads, renames and 20 remote rewrites were coherent, and another node's `fcntl` lock gave `NT_STATUS_FILE_LOCK_CONFLICT`.
Podman 4.3.1 refused to start a container on this machine's hybrid cgroups, so no runtime was tested.
