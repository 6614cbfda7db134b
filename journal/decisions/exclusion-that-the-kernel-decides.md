Status: running programs are protected. Locks on directories, FIFOs and devices, and `F_SETLEASE`, are impossible for a FUSE server (W1).

# Exclusion that the kernel decides alone

## Locks and leases, in Linux 6.12

| Call | Path | Request |
|---|---|---|
| `flock` of a directory | `fuse_dir_operations` has no `flock`, so the system call uses `locks_lock_file_wait` | None |
| `fcntl` lock of a directory | It has no `lock`, so `vfs_lock_file` uses `posix_lock_file` | None |
| Either, of a FIFO or device | `fuse_init_inode` calls `init_special_inode`, which installs the operations of pipes or devices | None, not even an OPEN |
| `F_SETLEASE` | Nothing in `fs/fuse` sets `setlease`, so `kernel_setlease` uses `generic_setlease`. The protocol has no opcode for it | None |

The call has returned before a server can know of it, and no reply or flag of INIT selects other operations. What a server could do instead:

| Option | Verdict |
|---|---|
| Hold a conflicting lock on every directory, so that each `flock` fails | It breaks the locking of a directory within one node, which is correct today, and a blocking request would wait forever |
| Mirror the locks from `/proc/locks` on other nodes | Both calls can succeed before any poll. The node only logs a lock that lasts 10 s |
| Keep each open file open for writing, so that `check_conflicting_open` refuses leases | It needs the path before the OPEN is answered, and makes each `execve` fail with `ETXTBSY` |
| Repeat each `open` of a file on every other node that has it open, so that leases break there | Not built. Each `open` of any file would need a commit and a wait for those nodes, which exceeds the store's 20,000 transactions a second at the main job's peak. A paused node would miss the later opens, and nothing tells it who holds a lease |
| Exclude at OPENDIR | Any two listings would conflict |
| An eBPF hook | Rejected for the whole product: it fails open without the BPF security module |

## Running programs

0.5.0 looked for the execution lock only if the file had an execute bit, and a fence ended that lock for good.

| Case | Options | Choice |
|---|---|---|
| `chmod -x`, then a write | Look for the lock at each writable open: one more store read for all files. Refuse the `chmod`: that breaks `chmod -R` | A flag in the inode, set when it loses its last execute bit |
| A fence | Kill each process that runs a program from the volume: a pause of 6 s would end all jobs | Take the lock again before the next incarnation serves |
| A write during the fence, or through a descriptor that was synced before the `execve` | A second advisory lock for writers was written, and dropped: it costs two commits for each writable open of an executable file, and does not cover a fence. Comparing mtime kills after `touch` | Each write makes the node drop its pages, so a fill compares size, checksums and the revisions of the extent blocks with those at the `execve`, and fails if they differ |

In that last case the write succeeds, where ext4 would have refused the `execve`. The program gets `SIGBUS` and never runs a mix of two versions. A new `execve` on
that node gets `ETXTBSY` until it has exited. The first version took its record before a linker's stores after `close` were published, which would have failed a correct program.

Tests: `TestProgramWithoutExecuteBitsRefusesWritersOnOtherNodes`, `TestRunningProgramOutlivesAFenceUnlessItIsChanged`,
`TestProgramThatAnEarlierWriterChangesLoadsNoNewPage` and `TestProgramRunsRightAfterStoresThatFollowItsClose`.
