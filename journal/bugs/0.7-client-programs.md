# Small bugs of client programs

Testers (models) found these in 0.6.0.

| Find | Cause | Fix | Test |
|---|---|---|---|
| clients 15 (E338): an empty core dump | `/proc` still shows the interrupted `write`, whose length did not match the request | After a mismatch, the node checks `PF_DUMPCORE` of that thread. A write of several requests reads one more file in `/proc` | `TestCoreDumpDuringAWriteIsComplete` |
| clients 13 (E325): a full `/dev/shm` failed opens | The state of the mount was there | It is in `/run`, if that is a writable tmpfs. A state on a disk would outlive a boot, and preallocating 4 million slots takes 369 MB. Old states are still read | `TestFullSharedMemoryFailsNoOpen` |
| clients 16 (E340): `exec` did not start scripts without `#!`, or sanitized programs | No fallback as in `execvp`; AddressSanitizer's check of the library order | `/bin/sh` runs the script, and the library exports `__asan_default_options`. The manual lists all calls that a seccomp filter must allow | `TestExecStartsScriptsAndSanitizedPrograms` |
| pipelines 6 (E321): a list flag lost its second line | pflag reads one CSV record | Every such flag refuses several lines | `TestListFlagWithSeveralLinesIsRefused` |
| W302: `import-tree` lost access times | GNU tar restores them only with `--incremental` | That option | `TestImportKeepsAccessTimes` |

**E339 stays open.** Go's runtime replaces ignored signals with its handlers before `main`, and reports the inherited state only for `SIGHUP` and `SIGINT`. A fix needs its private table or a launcher in C; neither was built.
