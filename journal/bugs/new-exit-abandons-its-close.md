# A multithreaded job exited with 0 before its output was published

- **Found by** an independent test that cut a node off for 3.6 s. 0.4.0 has the bug too.
- **Symptom.** After `waitpid` had returned 0, another node read 0 of 1,000 bytes, for 8 of 8 jobs. The data appeared when the partition ended.
- **Cause.** `exit_group` ends the other threads with SIGKILL, and the last one closes the files. The node took it for a killed caller, and abandoned its FLUSH.
- **Fix.** A FLUSH is abandoned only if the process's exit status has a signal. Field 52 of `/proc/TID/stat` has that of the group, from the start of its exit (`do_task_stat`, since Linux 5.17).
  `IsKilled` itself is unchanged, because such a FLUSH must still wait for the thread's abandoned request before it releases locks.
- **Same mistake.** A thread that was blocked in its own `close` during the exit.
- **Test.** `TestExitOfAMultithreadedJobWaitsForItsClose`.
- **Cost.** Such an exit waits for the quorum, as that of a single thread does. So does the close of a killed process that the node may not trace, whose field reads 0.
