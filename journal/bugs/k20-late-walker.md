# K20: a late walker can cache a directory past a takeover

- **Found by:** reading the code.
- **How it showed:** `fstat` of a directory on a stopped node returned the mtime from before another node's completed create, in 4 of 10 runs
  in which a real-time busy loop starved the node's walker thread.
- **Cause:** the kernel starts a timeout when the requesting thread next runs. If the node stops after a reply to its walker, and that thread stays runnable for over 500 ms,
  the timeout can outlast the node's validity or its time lease. The kernel's timeouts also stand still while the machine is suspended.
- **Fix:** attributes get no timeout. Names keep theirs, because each use of a name first needs a GETATTR of its parent. The reply deadline and its signal handler are gone.
- **Tests:** `TestStoppedNodeAnswersNoCallOnABusyDirectory` failed before. It replaces the test with the busy loop, and is stricter: it allows no answer at all.
  `TestKernelCachesABusyDirectory` required the opposite, so `TestKernelCachesTheNameOfABusyDirectory` checks only the names.
  Two tests that stopped a node before a reply with an attribute timeout now stop it before the reply to their `fstat`.
- **Cost:** each path component costs a GETATTR. At depth 5, one thread made 2,087, 1,976 and 2,014 `stat` calls a second in place of 6,833, 7,799 and 15,245,
  in alternating runs of a first version of the fix on three cores. The saturated publish rate fell by 12%, from 11,117 to 9,797 files/s (medians of 3 runs).

## Options

| Option | Verdict |
|---|---|
| A real-time priority for the walker | It needs root, and leaves equal priorities, a stalled virtual CPU and a suspend |
| The watchdog process withdraws late grants | It can be late or stopped too |
| Enable the attributes in a second step, under the reply deadline | The kernel has no such step: whatever makes attributes valid also restarts their timeout |
| No timeout for the root alone | `fstat` and relative paths do not pass the root |
