# An interrupted `truncate` or `chmod` succeeds before other kernels have the change

- **Found by:** review of the notifications. 0.4.0 has it.
- **How it showed:** a signal reached such a call while a reader's node did not acknowledge. After 20 s it returned success.
- **Cause:** the call had taken effect, so it could not return `EINTR`, and it took the end of its wait for success.
- **Fix:** it returns `EIO`, whose outcome is unknown, and the notification continues.
- **Test:** `TestInterruptedChangeFailsUntilOtherKernelsHaveIt`.
