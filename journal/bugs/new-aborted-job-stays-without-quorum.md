# A job that got SIGABRT stayed until the quorum returned

- **Found by:** independent test of ordinary programs.
- **How it showed:** a job with buffered writes did not exit after SIGABRT during an outage.
- **Cause:** the kernel adds no SIGKILL for a signal that dumps core, so a blocked thread did not count as killed. A thread that is not blocked dequeues
  the signal, so the FLUSH of its exit gets no INTERRUPT, and the node never inspected it.
- **Fix:** without a quorum, the node inspects the caller of each running FLUSH once a second, and abandons it if that thread is exiting by a signal.
- **Failed attempt:** `IsKilled` also included a pending signal whose default action ends the process. An independent test of signals showed three ways in which it is never
  delivered: the handler of an earlier signal exits, another thread exits, or the process is a container's init. The job then exited with 0 and an unpublished output, in 88 of 88 cases. That part was undone.
- **Open:** a blocked thread with such a signal stays until the quorum returns, or until SIGKILL. From reading the code, so does a core dump to the volume.
- **Test:** `TestFatalSignalsEndAJobWithoutAQuorum`. Its case outside a call fails without the fix, also on Linux 6.12. Two others are expected to fail.
  The job `handler` of `TestInterruptedCloseOutlastsALongOutage` guards against the failed attempt.
