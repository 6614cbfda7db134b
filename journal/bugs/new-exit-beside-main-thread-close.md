# A job exited with 0 while its main thread's close was unpublished

- **Found by:** independent test of the second fix in `new-aborted-job-stays-without-quorum.md`, which caused it. 0.4.0 has it too.
- **How it showed:** without a quorum, the main thread was in `close` and another thread called `exit(0)`. `wait` returned 0 during the outage in 8 of 8 runs, and another node read an empty file in 4 of 5.
- **Cause:** `exit_group` makes SIGKILL pending for the main thread, and the exiting thread is reaped at once. `IsFatalSignalNext` saw a single thread with only fatal signals.
- **Fix:** SIGKILL does not count there. A real one shows in the exit status, which the node checks separately.
- **Tests:** the job `main thread` of `TestInterruptedCloseOutlastsALongOutage`, and a case of `TestIsFatalSignalNext`.
- **Also seen:** a repeated SIGTERM can overtake an earlier signal's handler that would have ignored it. POSIX permits that order, and the exit status shows the signal.
