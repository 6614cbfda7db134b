# What testers found in the fixes of signals, times, permissions and the freezer

Two models each tested these fixes for 30 minutes.

| Find | In 0.6.0 | Result |
|---|---|---|
| A job that the watchdog had stopped with `SIGSTOP` stayed stopped after its paused node was killed | Only under a tracer | Fixed: the watchdog ends its freeze before it exits. `TestExitEndsAFreezeWhoseDropIsUnfinished`. The tester's script fails 4 of 4 without the fix and 0 of 8 with it. Three tests with a real mount passed without the fix, so I dropped them |
| A holder whose `flock` only an io_uring file table refers to changed files after a fence | Yes | Fixed: its changes are refused, as for a socket's queue. `TestHolderWithItsDescriptorInARingChangesNothing` |
| A reader got no `SIGBUS` if its descriptor failed through another process's lost lock | Yes | Fixed. `TestReadAfterAnotherProcessHasLostItsLockEndsItsProgram` |
| The init of a container ignored that signal | Yes | Fixed: it gets `SIGKILL` unless it handles or ignores `SIGBUS`. The host's init gets no signal. `TestReadThatFailsWithinAFileEndsItsProgram` |
| `SIGQUIT`, `SIGXCPU`, and `SIGTERM` after a handled signal, no longer ended a `stat` without a quorum | No | Fixed: any pending fatal signal ends a request that only reads. `TestCoreSignalEndsALookupWithoutAQuorum` |
| A copy-up of overlayfs dropped `trusted.` attributes for root without `CAP_SYS_ADMIN` | No | Fixed: only a `listxattr` call hides them from uid 0. `TestCopyUpForRootWithoutCapabilitiesKeepsTrustedAttributes` |
| make keeps a target whose input changed between its last write and its publication, if another node has looked at the target | No | Open (W23). The fix stays: the old bug needed only a consumer in the last 5 s of any job, and make already misses an input that changes earlier in the job. A probe that publishes the buffer would close both |
| tar reports a changed file if an updater closes it meanwhile | No | A cost of the same fix, and an error instead of a stale copy |
| An incremental backup of snapshots misses a buffered write; `futimens(NULL)` keeps the early time | Yes | Open (W24): a snapshot probes no writer |
| cpio's formats with 16 and 18 bits still merge files | Yes | Open, in docs/posix.md. No spread helps beyond a few thousand files |
| An `fcntl` holder whose main thread has exited, and whose other threads live for 200 µs, survives | Yes | Open (W140) |
| `umount -f` between SQLite's store and its unlock loses that commit | Yes, with all earlier ones | Open (L22) |
| After `leasefs down` no watchdog remains, so a reader gets no signal | Yes | Open (W22) |
| After a stop, the watchdog also signals a reader at the end of its file | No | Kept: it does not know the size, and that descriptor is dead |
| 171 of 1,872 calls differ from ext4 in a setuid or setgid bit, down from 234 | Yes | Open (W25) |
| The watchdog stops processes that only have an `O_WRONLY` log open, beside another's dirty pages | Yes | Open (E64) |
