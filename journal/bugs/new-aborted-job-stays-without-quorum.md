# A job that got SIGABRT stayed until the quorum returned

- **Found by:** independent test of ordinary programs.
- **How it showed:** a job with buffered writes did not exit after SIGABRT during an outage.
- **Cause:** the kernel adds no SIGKILL for a signal that dumps core, so a blocked thread did not count as killed. A thread that is not blocked dequeues
  the signal, so the FLUSH of its exit gets no INTERRUPT, and the node never inspected it.
- **Fix:** without a quorum, the node inspects the caller of each running FLUSH once a second, and abandons it if that thread is exiting by a signal.
- **Failed attempt:** `IsKilled` also included a pending signal whose default action ends the process. An independent test of signals showed three ways in which it is never
  delivered: the handler of an earlier signal exits, another thread exits, or the process is a container's init. The job then exited with 0 and an unpublished output, in 88 of 88 cases. That part was undone.
- **Second fix:** without a quorum, the node repeats such a signal with `tgkill`, for the caller of a FLUSH. If other threads accept it, they get it, and the kernel then kills the blocked one.
  A process with one thread gets it on that thread, whose own signals are dequeued before those of the process. Its FLUSH is abandoned only if all of its own pending signals are fatal,
  and it is not traced, exiting or a container's init. That excludes the three ways above.
- **Remaining race,** from reading the code: between that check and the reply, another process sends the thread a handled signal with `tgkill`, whose handler blocks the fatal one and exits with 0.
  The close does not return then, and its publication continues.
- **Open:** the job stays if it has other threads that all block the signal, if a handled signal was sent to its only thread, if it is traced, or if the node may not signal it.
  From reading the code, so does a core dump to the volume, and a call other than a close whose commit is in flight.
- **Tests:** `TestFatalSignalsEndAJobWithoutAQuorum`. Its case outside a call fails without the first fix, also on Linux 6.12. Three cases fail without the second, and one is expected to fail.
  `TestIsFatalSignalNext` has the exclusions. The job `handler` of `TestInterruptedCloseOutlastsALongOutage` guards against the failed attempt.
