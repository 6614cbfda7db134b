# K20: a late walker can cache a directory past a takeover (open)

- **Found by:** reading the code.
- **How it showed:** `fstat` of a directory on a stopped node returned the mtime from before another node's completed create.
- **Cause:** the kernel starts a timeout when the requesting thread next runs. If the node stops after a reply to its walker, and that thread stays runnable for over 500 ms,
  the timeout can outlast the node's validity or its time lease.
- **Tests:** `TestLateWalkerOfAStoppedNodeCachesNoStaleAttributes` starves the walker with a real-time busy loop. It showed the bug in 4 of 10 runs.
- **Attempt:** a stopped process can withdraw nothing, so I built a node that gives attributes no timeout. That removes the cause, but each path component then costs a GETATTR.
  At depth 5, one thread made 2,087, 1,976 and 2,014 `stat` calls a second in place of 6,833, 7,799 and 15,245, in alternating runs on three cores.
- **Open:** that build is not adopted. It ends the kernel's cache of attributes, which fault tests such as `TestKernelCachesABusyDirectory` require, and it has run no test suite.
