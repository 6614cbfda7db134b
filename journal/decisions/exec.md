Status: adopted for the calls without an effect. Only the deep `stat` reaches the target. Opens, listings and changes go through the mount.

# Whole paths from unmodified programs

## Problem

A walk takes [3 to 20 FUSE requests for each file](kernel-requests.md), and no timeout of the kernel's caches is safe. The target was a tenth of the mount's time
for `ls -lR`, `du`, `find`, `tar -c` and a deep `stat`. That leaves 4 µs for each file of `du`, and 15 for the `stat`.

## Mechanism

Round trips between two C processes, in µs. These are three runs of 20,000 on a shared 32-core VM with Linux 7.3, at a load average of 30. The kernel refused nothing.

| Mechanism | Runs |
|---|---|
| Seccomp user notification | 50; 57; 65 |
| With `SECCOMP_USER_NOTIF_FD_SYNC_WAKE_UP` | 5.0; 4.8; 5.0 |
| That, with a read of the path, `ID_VALID` and a write of the result | 9.5; 9.9; 10.1 |
| Unix socket, both sides sleeping | 11; 49; 64 |
| Unix socket, both sides polling | 6.2; 4.1; 5.9 |
| Shared memory, both sides polling | 0.54; 0.49; 0.51 |
| A read of `/proc/TID/status`, for the credentials | 16; 14; 14 |
| `statx` of a descriptor with `AT_STATX_DONT_SYNC`, for the start of a walk | 0.45; 0.48; 0.42 |

Seccomp would cover Go and static programs. But its 10 µs exceed the budget before any work, and a filter cannot read a path, so calls on other file systems pay them too. It also needs
`no_new_privs`, which disables setuid programs, and calls fail once the supervisor is dead. So the choice is a preloaded C library with shared memory.
The binary embeds its source, and compiles it on first use unless the package has installed it. The Go build needs no C compiler.

## Design

[Package pathcall](../../internal/pathcall/doc.go) has the protocol.

| Question | Choice | Rejected |
|---|---|---|
| How a thread wakes the node | A `getxattr` of the mount point, which is one FUSE request. The kernel identifies the thread, and reloads and kills work as for any request | A socket. Programs close and reuse its descriptor, it needs a path, and its credentials are those of the `connect` |
| When the node polls | Whenever it polls the FUSE device: for one serial thread, while a CPU is idle. Otherwise each call is one request | A polling thread for each channel |
| Credentials | Read once. Only threads with `CAP_DAC_OVERRIDE`, or without a way to change them, get a channel. Each call checks that capability and the user namespace | Wrappers of `setuid` and its relatives, which raw system calls and hostile code bypass |
| The start of a relative path | The node finds the descriptor in `/proc`, during a FUSE request of the thread | An inode number alone, which would skip the permissions of the ancestors |
| Refusals | Every `EACCES` comes from the kernel, so only a wrong grant can differ | |
| Mounts | `poll` on the node's `mountinfo` for each call. A mount with any submount is declined, as are other namespaces | A table for each caller, whose size a user controls |
| Threads that exit | A channel ends after 1 s, and a thread that still runs attaches again | A pidfd for each |
| Signals and forks | Signals are blocked except during the request. The child of a fork finds no channel | A flag alone: a handler that forks would return into its parent's channel |

The node declines the `stat` of a file that is open on its mount. That one has to update the kernel's size, on which mappings and `sendfile` rely. It also declines files that may be incomplete.

## Results

The tree has 4,980 files of 3,000 bytes in 67 directories, and is read on another mount than its writer's. The cluster has one replica, and shares the VM with other work.
Runs alternate, and all but the first find the node's caches warm. Times are in ms, as the median and range.

| Work | FUSE requests: mount | With `exec` | Calls with a path | Mount | With `exec` | Ratio | Runs, load average |
|---|---|---|---|---|---|---|---|
| 5,000 `stat` calls at depth 9 | 55,000 | 24 | 5,000 | 879 (707-1,434) | 63 (54-188) | 14 | 9, 41 |
| `ls -lR` | 91,409 | 792 | 15,208 | 1,235 (1,027-1,436) | 184 (153-211) | 6.7 | 9, 54 |
| Python's `os.walk` and `os.stat` | 34,398 | 608 | 5,046 | 812 (519-1,277) | 130 (104-219) | 6.3 | 7, 150 |
| `du` | 16,089 | 740 | 5,114 | 235 (204-387) | 68 (50-104) | 3.5 | 9, 54 |
| `find -mtime` | 15,878 | 628 | 5,114 | 236 (210-273) | 74 (67-75) | 3.2 | 7, 150 |
| `tar -c` | 61,879 | 48,471 | 4,789 | 1,861 (1,573-2,832) | 1,651 (1,512-2,593) | 1.1 | 7, 150 |
| `du` with cold caches | 15,878 | 4,594 | 5,114 | 640 (607-737) | 446 (442-575) | 1.4 | 3, 190 |
| One process with one deep `stat` | 11 | 1 | 1 | 2.4 (1.8-4.6) | 2.5 (2.3-2.8) | 1 | 9, 41 |
| 16 processes with 2,000 deep `stat` calls each | | | | 10,156 (9,588-10,957) | 1,466 (1,162-1,898) | 6.9 | 3, not recorded |
| 3,000 deep `stat` calls, with the node on the same core | | | | 607 (564-662) | 139 (137-152) | 4.4 | 3, not recorded |

A series at a load average of 150, with 4.6 cores of steal, gave 845 (695-11,131) and 78 (63-2,468) for the `stat`, and 3,536 (1,480-4,858) and 414 (177-6,823) for `ls -lR`.
A relative `stat` on another file system takes 0.8 µs longer, at 1.9.

On a quiet machine, with Go's `src/net` and `src/go`:

| Work | Mount | With `exec` |
|---|---|---|
| `ls -lR`, twice in each run | 1,546, 1,355; 1,091, 1,201; 1,135, 1,092 | 218, 180; 167, 163; 159, 143 |
| `du` | 238; 199; 221 | 108; 75; 89 |
| `tar -c` | 1,036; 963; 773 | 893; 741; 718 |

Each change by itself, in nine alternating runs:

| Change | Work | Before | After |
|---|---|---|---|
| Cache the listings of up to 1,024 entries instead of 64, also for the mount | `find` on the mount | 48 (34-104), 120 store queries | 19 (18-112), none |
| | `du` with `exec` | 85 (68-108) | 68 (50-104) |
| The poller yields only with one processor | `du` with `exec` | 80 (67-133) | 75 (59-115), within the noise |

The listings were timed with a limit of 18 KiB for each. That would let a large `find` keep hundreds of megabytes, so the adopted form has one budget for the node.

## Where a call's time goes

A call takes about 9 µs on the loaded machine, and 12 at depth 9. The guess had been 6. From a profile of `ls -lR`:

| Part | µs |
|---|---|
| The `vfs` calls, whose largest cost is the clock read of each lease check | 2.8 |
| The caller's user namespace and capabilities | 2.4 |
| `poll` of the mount table | 0.5 |
| The library's four system calls, the program, and the two cache line transfers | The remaining 3 |

`du` also spends about 18 ms on its start and the mount's 8 requests for each directory. So even free calls would make it only 13 times as fast, and 10 times needs 1 µs for a call, which excludes any round trip.

## Not built

These verdicts are reasoned.

| Option | Verdict |
|---|---|
| The node publishes a directory's attributes with a deadline, and withdraws them before it releases its lock | The only way to 1 µs. It moves the lease check into the library, and a change of credentials or mounts would go unnoticed |
| Check the user namespace only at the attach | It saves 2 µs, but after `unshare` a caller would see the wrong owners, and its capabilities would be misread |
| Small files, for `tar -c` | Its remaining 9 requests for each file belong to a descriptor. A memfd copy would break promise 2 for later reads, and the library sees neither stdio's reads nor a descriptor that is passed on |
| Listings | A directory's descriptor is used for `openat` and `fchdir`, so it has to be real. Only the two READDIR requests would go. The store read was the larger cost, and is now cached |
| `unlink`, `rename`, `mkdir` | They cannot be exact. Only the kernel emits their inotify and fanotify events, knows the mount points of other namespaces, and applies Landlock, and the node cannot tell whether a watch exists |
| `..` and absolute symbolic links | They depend on the caller's root. They go to the mount, at the cost of one declined call |

## Tests

`test/exec` compares random calls of random users with the system calls, and changes a caller's credentials, root and mounts under a working channel. Those two tests also passed on Debian's Linux 6.1.
`TestExecUnderRandomFaults` has the history checker make its path calls through the library, one at a time, so it does not reach the poller. `TestStatSeesEachCloseAcrossReloads` can.
`test/suites -exec` runs pjdfstest through the library, with the same result as the mount in 8,798 assertions.

The tests fail without each of these: the check of the caller, the poll of the mount table, the supplementary groups, the search permission, the check for incomplete files, and the check for a fork.

Two mistakes were found after the first version. In 4 of 12 further seeds, `access` by a privileged caller with an unprivileged real user gave `ENOENT` for `EACCES`, because it was declined only after the walk.
And a caller could punch holes in its channel, for which the node's page faults would wait.

No machine with an SELinux policy or AppArmor profile was tested, nor arm64.
