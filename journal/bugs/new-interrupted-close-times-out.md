# A script exited with 0 during an outage, before its output was published

- **Found by:** independent test of ordinary programs. 0.4.0 has the bug too.
- **How it showed:** in an outage of 38 s, `bash -e` jobs exited with 0 after 30 s. Another node then read 0 of 1,000 bytes, for 17 and 18 of 18 jobs.
- **Cause:** a FLUSH returned `EINTR` 30 s after any signal, such as SIGCHLD. The kernel discards that result for `dup2`, `execve` and an exit.
- **Fix:** the timeout applies only to a process whose exit status is known to show a signal.
- **Same mistake:** the handler of an abandoned FLUSH also ended after 27 s, so the release of the caller's locks could overtake its publication. That
  timeout now runs only with a quorum. It remains because all calls on the mount wait for the handler. `TestAbandonedCloseKeepsItsLocksThroughALongOutage` fails without that condition.
- **Tests:** `TestInterruptedCloseOutlastsALongOutage` and `TestInterruptedCloseOfAHiddenCallerOutlastsALongOutage`. The history checker now rejects each `EINTR` from `close`.
- **Cost:** such a close waits for the quorum, a fence or space, as one without a signal does. An INTERRUPT does not name its signal, so the node cannot tell whether a caller
  outside its PID namespace is killed. A killed one thus stays until its close ends, as the promises permit, instead of for 30 s. A first version kept the timeout for those callers, and with it the bug.
