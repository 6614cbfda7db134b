Status: a record of the independent review of the lost data and wrong answers of 0.5.0. Every row has its disposition.

# The gate before the speed work of 0.6.0

Each L and W row of the known issues, and each of eight new faults, had to end in one of three ways: fixed, with a strict test; the same on ext4, with a control run;
or impossible for any FUSE server or outside the fault model, with a proof and everything closable closed. Six models, A to F, reviewed work that they had not written.

## The main job

The fault matrix has 18 faults and one run without any. Each pass ran each once, on four nodes of one loaded machine with Linux 7.3.

| Check | Commit | Result |
|---|---|---|
| Fault matrix, jobs as root | a052c88 | 240,760 operations, no violation, no partial file accepted |
| Fault matrix, jobs as a user | 848b7ae | 123,432 operations, the same |
| Fault matrix, jobs as a user | 28dbfbd2 | 252,975 operations, the same |
| Fault matrix, jobs as a user | 0a474351 | 186,006 operations, the same |
| Fault matrix, jobs as a user | cd74da4f, before its last rebase | 124,345 operations, the same |
| The README's commands in a fresh clone | 0a474351 | The second mount read `hello`, and Ctrl-C removed all mounts |
| `test/applications`, without the race detector | 0a474351 | 21 of 21 passed |
| `bench publish` on 48 mounts | c2794ec | Three runs without an error or a wrong answer. No reviewer ran these |

## What the review changed

| First claim | Counterexample | Result |
|---|---|---|
| L21 is impossible before Linux 6.18 | A sync waits for the dirty pages of a `fuseblk` mount's device | [Built](decisions/syncfs.md) |
| L14 needs no mark for `O_SYNC`, and none after a double kill | Jobs published partial files, also after `copy_file_range` | [Closed](decisions/marks-before-errors.md) on the writer's machine |
| No server can tell L9's append from a write at the old end | It need not: one refusal corrects both | [Closed](decisions/identified-callers.md) |
| A lookup beside a rename (W12) is an unavoidable race | A polling shell loop lost up to 23 of 30 mounts | [Closed](decisions/broadcasts.md) by a restart |
| A traced lookup of the new name needs a substitute name, and a second inode under a lock (W12) | The kernel repeats the walk without its locks after `ESTALE`. The substitute also lost mounts, once on 6.12 and in 2 of 150 rounds with delays | [Closed](decisions/broadcasts.md#lookups-that-cannot-be-restarted) |
| A traced rename must return after 2 s (W12) | The second of two can be refused before its commit. 18 of 62 such renames left an old path | [Closed](decisions/broadcasts.md#renames-that-cannot-be-stopped) |
| Rotations of names, and exchanges on an `ro` mount, need a substitute name (W21) | A rename can wait for the previous one, and the read-only superblock was the server's choice | [Closed](decisions/broadcasts.md#exchanges-and-overlapping-renames) |
| A node that has rejoined cannot keep a setgid bit (W17) | The `chmod` reaches the node, which can refuse it | [Closed](decisions/broadcasts.md) |

## Limits of this review

- Most rows were confirmed at the commit that closed them. Later changes, among them the reload and the deferred fence, are covered only by the tests and the runs above.
- Kernel functions were read in Linux 6.12.124 only. Tests ran on 7.3, and some in a guest with 6.12. None ran on 6.6.
- `getcwd` follows only the renames that have returned. While two on one path are both running, it can combine the new name of one with the old name of the other, which is the result of one order of the two calls.
  A third call can reveal that the commits had the other order, just as it can see a single rename before `getcwd` does, which no server can prevent. So this has no row. It was judged by reading.
- The gate expected remainders only in L2, L21, L31, L32, W1, W2, W8, W12 and faults 4 and 8. Any other is in bold below, as is a proof that rests on the brief's limits.

## Ledger

"Mutant" means that the test failed with the fix disabled, and passed with it. "old/new" means that it failed with 0.5.0.

| Row | Disposition | Evidence | Reviewer |
|---|---|---|---|
| L1 | Fixed | Former expected failure passes 10 of 10, on a simulated kernel | B |
| L2 | Fixed for leasefs mounts and io_uring; the rest impossible | old/new. In 6.12.124, `invalidate_complete_folio2` ignores the reference count, and `fuse_do_setattr` and `fuse_file_mmap` invalidate without a request | B, C |
| L3 | Fixed | old/new | B |
| L4 | Fixed | old/new | B |
| L5 | Same on ext4 | The test has its own control | B |
| L6 | Fixed | Mutants of 965e0ef and c4b8314 | C |
| L7 | Fixed, by refusal of the new mount | Mutant of c4b8314: four tests fail | C |
| L8 | Fixed, by refusal | old/new | B |
| L9 | Fixed; one case impossible. **The gate did not expect a remainder here** | Mutants of 2ebc0ec, on 6.12, and of 13732b7. The rest needs an overwritten entry, an equal one, and a buffer that is unmapped and mapped again during its write. Its requests equal those of two writes of one block | C |
| L10 | Fixed | old/new | B |
| L11 | Fixed; a page fault of 20 s now gives an error and a mark (E46) | old/new. Mutant of 0e70e88 | B, C |
| L12 | Fixed, by refusal | old/new | B |
| L13 | Fixed | Mutant of 8da48dd. With real nodes, five files that were opened just before a pause survived their removal, three full volumes and a crash of the other node. The price is E47 | C |
| L14 | Fixed while a process of the server runs; the rest impossible without refusing ordinary renames. **The gate did not expect a remainder here** | Mutants of fa7d83d and bcf1b8a. Of ten jobs that drop an error, two first published a partial file (`O_SYNC`, `copy_file_range`), and nine after a double kill or `umount -f`; now none does through its own machine. The rest needs an aborted connection, a dropped error, and a rename on another machine before the late mark. On ext4, after `EXT4_IOC_SHUTDOWN`, the write also fails and the rename of the partial file succeeds | C |
| L15 | Fixed | old/new | B |
| L16 | Fixed | Mutant of 19ce551: four tests fail. Of 32 consumers at five sizes after a kill, only `wc -c` succeeded, which reads no data | C |
| L17 | Fixed | Mutant, and old/new at etcd's quota | B |
| L18 | Fixed | Former expected failure, with a real `EMFILE` | B |
| L19 | io_uring part fixed; the rest the same on ext4 | Two independent controls | B |
| L20 | Same on ext4 | Control repeated. 2484ec2 (mark of a new read-write file): mutant | B, C |
| L21 | Fixed with a writable loop device; impossible without one | The first proof omitted `sync_blockdev`, as a control on 6.12.124 showed. Mutant of 4639788 on that kernel: two tests fail. 6.18 and later: old/new | B, C |
| L22 | Fixed; a deadlock ends in a fence with a mark (E9) | Former expected failure, 10 of 10 | B |
| L23 | Fixed | old/new | B |
| L24 | Fixed, by refusal | old/new | B |
| L25 | Fixed | Mutant, on fake devices | A |
| L26 | Fixed | Mutant | A |
| L27 | Fixed | Mutant | A |
| L28 | Fixed | Mutant, on fake devices | A |
| L29 | Fixed | Mutant, on fake devices | A |
| L30 | Fixed | Mutant, on fake devices | A |
| L31 | Outside the fault model | The two runs are indistinguishable for the live majority. The proof uses no kernel function | A, C |
| L32 | Refused where detectable; the rest outside the fault model | Mutant of cd9d5df. The replicas have the bytes of a power loss. The proof uses no kernel function | A, C |
| L33 | Fixed, by refusal | Mutant | A |
| L34 | Fixed | Mutant | A |
| L35 | Fixed, by refusal | Mutant | A |
| L36 | Fixed | Mutant of 0d53037: four tests fail | C |
| L37 | Fixed | Mutant, and an upgrade by hand | A |
| W1 | Programs fixed; locks impossible. Leases are **impossible within the brief, not for every FUSE server** | old/new. In 6.12.124, `fuse_dir_operations` has no `flock` or `lock`, special files get `init_special_inode`, and `kernel_setlease` calls `generic_setlease`. Emulating leases would take a commit for each `open` | B, C |
| W2 | Pages and read-only sizes fixed; the rest impossible | Mutant of 5aa7da9: four tests fail. On a paused node, a load beside 2,048 dirty pages and a `sendfile` at the old end returned the new data. In 6.12.124, `FIONREAD` reads `i_size` and calls nothing of FUSE | C |
| W3 | Fixed, by refusal | old/new | B |
| W4 | Fixed | Mutant of be895f2. On real mounts, with a buffer that loses its access during the call, `sendfile` on a paused reader had the old size in 30 of 30 rounds before that commit, and in none after it. Since dd96694 (read only), a call that its node's death cuts can return a short count first | C |
| W5 | Fixed | old/new | B |
| W6 | Fixed | Simulated tests assert the error in place of the old size | B |
| W7 | Fixed | old/new on 6.12. The race on 7.3 did not show in 3,104 extensions beside a remote `chmod` with 0.5.0, nor in 3,504 with the fix, so no test covers it separately | B, C |
| W8 | Truncation part the same on ext4; the preemption race impossible | Control repeated: 60,374 of 1,173,101 calls to a file. In 6.12.124, `filemap_splice_read` holds the page before it reads the size, and `fuse_notify_store` raises the size before it copies. Beside local and remote appends, 0 of 3.0 million calls had zeros | D |
| W9 | Fixed | Mutant on 6.12: all five cases of `TestLargeReadsAcrossTheEndOfAFile` fail | C |
| W10 | Fixed; after a crash the same on ext4 | Mutant of 8315da8. Controls repeated: the first `fsync` fails after an unseen loss, and succeeds after a crash | C |
| W11 | Fixed | Mutant of be895f2. On real mounts, after a rename or link during the `close`, `sendfile` had the old size in 30 of 30 rounds before that commit, and in none after it | C |
| W12 | Fixed for callers that the node can restart, and for the new name; the rest impossible | 28dbfbd2: mutant; the polling loops lose 0 of 120 mounts and 0 of 90 watches. The proofs for a traced or io_uring lookup of the old name, and for the remaining substitute names, hold in 6.12.124. Two other proofs did not, and F wrote their fixes: the new name (6511ae27; mutants by its reviewer) and the rename that returned after 2 s (mutant by F; its reviewer only read it) | E, F, and two authors for F's fixes |
| W21 | Fixed; W12 has the exchanges that the kernel refuses or a fenced node has missed | Long paths: a mutant fails all seven cases, and paths of 17 and 2,500 components keep `getcwd` and mounts. Exchanges: two mutants fail. Beside exchanges of two to four names, of files and of mount points, 0 of about 560,000 paths had a substitute name, against 28,440 of about 540,000 before. The earlier reproducer had it in 0 of 1,729 | F |
| W13 | Fixed | Mutant | B |
| W14 | Same on ext4 | Control repeated | B |
| W15 | Hidden part fixed; the rest the same on ext4 | Two independent controls | B |
| W16 | Saved appends fixed. Overlapping ones impossible. Unsaved appends in turn are the expected part of fault 4: **impossible within the brief, not for every FUSE server** | Mutant of c0a7e33, and 0 of 99 wrong on three nodes. `generic_write_checks` sets the position before any request. Appends in turn without `fsync` or an advisory lock had 66 of 99 wrong positions. Only a commit and a notification of all appenders for each `write` would correct them, which is the flush storm that the brief forbids, and promise 2 does not cover them | C, D |
| W17 | Fixed; a refusal without an effect on a node without its lease is impossible to prevent (E49). **The gate did not expect a remainder here** | Mutants of 710daab, 4a6f7f5 and 9611f7c. After a fence, a held descriptor and one in the queue of a socket had the new ACL and owner. After a pause with a `chgrp` of 900 files, `chmod 2755` lost the setgid bit on 603 before 9611f7c, and on none after it. That fix needs a caller that the node can see | C, D, E |
| W19 | Fixed; before Linux 6.16, two waits that can be for the change itself are impossible. **The gate did not expect a remainder here** | Mutants of e004975 and 4a6f7f5. On 6.12 with c1b2ac2, the data was newer in 0 of 1,042 rounds beside `fsync`. The wait through a stall of the disk or the store was only read: no test has shown a wrong order there, and only its loop has a test. In 6.12.124, `fuse_direct_io` takes the lock of the inode for the wait, and `fuse_page_mkwrite` sends no request | C, D, E |
| W20 | Fixed | Mutant of b38f96a. Truncations on two nodes beside a pausing reader: 4 of 4,056 `fstat` results were stale with the mutant, and 0 of 3,932 with the fix | C |
| Fault 1 | Fixed | Mutant | B |
| Fault 2 | Fixed | Mutant, and by hand | A |
| Fault 3 | Fixed | Tested with `systemd-analyze`, without a running systemd | A |
| Fault 4 | Fixed; W16 has the appends without a lock | Mutant of c0a7e33. Three nodes in turn under `flock`: 0 of 99 positions wrong | D |
| Fault 5 | Fixed | Mutant, and by hand | A |
| Fault 6 | Fixed; W19 has the concurrent case on 6.12 | Mutant of e004975 fails on 7.3 and 6.12, and the fix passes on both. The listed sequence: 0 of 1,885 and 0 of 94 | D |
| Fault 7 | Fixed | The test is back in the run on 6.12. Its author saw it fail at f388a91 and pass 69 of 69 now; no reviewer reproduced the failure | B |
| Fault 8 | Fixed with a host clock; the rest outside the clock assumption | old/new in a guest. In 6.12.124, `pvclock.c` and `kvmclock.c` clear `PVCLOCK_GUEST_STOPPED` and tell no process. Attributes have no timeout, and a cached name needs a request for its parent | B, C |
| E4, E17, E18 | Fixed | old/new. c12786d (readahead at a quota): the mutant fails 4 of 20 under load, the fix 0 of 20 | B, C |
| E15 | Fixed | Former expected failure, 10 of 10 | B |
| E20 | Fixed | The simulated test failed 3 of 150 runs with a mutant, and 0 of 300 with the fix. The test on real mounts passes either way | C |
| 8eebc0a | Fixed | With a 100 ms delay after the signal, the mutant fails 20 of 20, and the fix 0 of 20 | C |
| Log appended in turn | Fixed | Mutant of 8315da8 | C |
| Changed tests of disk outages | As strict | By reading: the monitor exempts only a one-block write of reserved block 2, after the P4 check. An admitted NBD client would read the export's size in place of EOF | D |
| dde8cfa, 4142904 | As strict | By reading: the checker subtracts the byte only after a failed write of the same archive file, and its test rejects three other cases. The assertion still requires a failed write, and adds only `ECONNABORTED` | E |
| 523856fb | Stricter | Its three fault tests passed 10 times each, and each random fault test once | F |
| 1d83a333 | As strict as the tolerance of E55 that it replaces, except that a write that runs at a fence explains one report, as documented | By reading. Its first version excused one report for each fence and file | F |
| 1d93aafc, 05926db7 | As strict | In the first commit, the failed `close` of a log excused itself | F |
| 88277711, d7900976, c25fcad8 | Exceptions of the simulation, each for a documented case and only with its precondition | By reading. The last one added its sentence to `docs/posix.md` | F |
| IN_DELETE_SELF after a wait | Fixed | Mutant of ffd76ca | C |

## After the review

- One of 9,600 simulated seeds reclaimed an open file on a healthy node. Two pins of one inode had overlapped, and the late result of the first released the hold of a later open, although its key was deleted. 4eb2e046 ignores such a result.
- One of 12,000 further seeds made no progress for 2 minutes (E53; seed 11777 at 57f357df).
- In one run of `TestExtendedCallsUnderRandomFaults`, a node that was killed with all replicas did not exit for 90 s, and then did with the store's return (E52). Its watchdog was holding writes for their marks,
  so a thread of the node was presumably behind one. The first change of the test only restarted the store earlier. A review found that this dropped the assertion, which then became an expected rare failure.
  A second run blocked two nodes, and showed that the store alone does not free them: the mark also needs a live node, while the dead ones are still members. [Child processes](decisions/calls-in-a-child.md) fixed it, and the assertion is strict again.
- `TestRandomFaults` got `EACCES` for the root of a new mount during a lost quorum. The watchdog had dropped the root's ACL, so the kernel discarded the first GETATTRs and used mode 0.
  A script with a blocked reply and a 3.5 s pause showed that before the fix, and not after it. There is no Go test.
- `TestMixedCallsUnderRandomFaults` once got `EIO` for a store and its `msync`, 3 s after the fence of another node that used the file and had no failed write (E55). It is an expected failure
  since d30890b4. [unreported-losses.md](decisions/unreported-losses.md#a-report-without-a-loss) has the defect that reproduces it, its fix, the part that stays listed, and the narrower filter.
