# The job of the long-outage test died of its own SIGTERM

- **Found by:** CI, in `TestInterruptedCloseOutlastsALongOutage`. Commit 2b41d12 then accepted that death, which skipped the job's checks.
- **How it showed:** the job `handler` had exited during the outage, by SIGTERM.
- **Cause:** a race in the test. SIGALRM wakes the closing thread, which queues an INTERRUPT and sleeps again. The kernel passes over a thread with a pending signal only while it is not
  on a CPU (`wants_signal`). A SIGTERM right after the SIGALRM therefore ended the process at once, and the node rightly abandoned its close.
- **Evidence:** of 150 such jobs on the unchanged release, 110 died. None of them returned from its `kill`, so no reply of the node came first. With the wait below, 0 of 150 died, and none exited during the outage.
- **Fix:** the job sends SIGALRM once its thread is blocked in `close`, and SIGTERM once that thread is in its uninterruptible wait. It then lives for 10 s instead of 0.5 s, so that the node sees the pending signal.
  The strict assertion is back.
