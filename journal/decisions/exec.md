Status: adopted for the calls without an effect. Opens, listings and changes go through the mount.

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

## Tests

`test/exec` compares random calls of random users with the system calls, and changes a caller's credentials, root and mounts under a working channel.
`TestExecUnderRandomFaults` has the history checker make its path calls through the library, and `test/suites -exec` does that for pjdfstest.
