# A job that got SIGABRT stayed until the quorum returned

- **Found by:** independent test of ordinary programs.
- **How it showed:** a job with buffered writes did not exit after SIGABRT during an outage.
- **Cause:** the kernel adds no SIGKILL for a signal that dumps core, so a blocked thread did not count as killed. A thread that is not blocked dequeues
  the signal, so the FLUSH of its exit gets no INTERRUPT, and the node never inspected it.
- **Fix:** `IsKilled` includes a pending signal whose action ends the process. Without a quorum, the node inspects the caller of each running FLUSH once a second.
- **Test:** `TestFatalSignalsEndAJobWithoutAQuorum`. Its SIGABRT cases fail without the fix, also on Linux 6.12.
- **Open:** these come from reading the code. A core dump to the volume waits for the quorum. A process can still exit with 0 after its FLUSH was
  abandoned, if another thread calls `exit_group` before the delivery of the fatal signal.
