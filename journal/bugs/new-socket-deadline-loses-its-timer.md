# A socket's read could outlast its deadline forever

- **Found by:** one run of `TestLoopSocketIsANetConn` in CI, which hung for 60 s. 0.4.0 has the same code.
- **Cause:** `setDeadline` stored the deadline and reset the timer in two steps. Two concurrent calls could leave the later deadline with the earlier timer, so nothing woke the read at its deadline.
  No run has shown that in a node.
- **Fix:** a mutex covers both steps.
- **Test:** `TestConcurrentDeadlinesLeaveATimerForTheLastOne` failed 5 of 5 runs before the fix, and passed 5 of 5 after it.
