# An inspection of a caller waits for that caller's `execve`

- **Found by:** two model testers, of client processes and of Debian's kernels.
- **How it showed:** the start of a script whose interpreter is on the volume hung unkillably beside another node's directory rename, once in 1,000 to 16,000 starts. On Linux 6.1.176 and 6.12.107, an `execve` after a readahead deadlocked a file on all nodes. On 6.12.107, a job that was killed in `execve` waited for the quorum.
- **Cause:** `execve` sends requests under two locks. It looks an interpreter up under `cred_guard_mutex`, which `PTRACE_SEIZE` needs. It closes the old mappings and descriptors under `exec_update_lock`, which `/proc/TID/syscall`, `stack`, `stat` and `maps` need. The node made those calls before the reply, without a bound.
- **Fix:** `procinfo.RunBlockingCall` is the one place for such calls. It samples its own thread, and gives up once that has slept in one system call for 100 ms. The call keeps its thread until the kernel releases it, and further inspections of the same thread fail at once. A blocked attach makes the call unrestartable. A blocked read of the call counts like a running thread. A blocked read of `stat` proves that the `execve` has outlasted all other threads, so a pending fatal signal is external. No attach is attempted in `execve` unless the kernel stack shows `alloc_bprm`, which precedes the mutex.
- **Siblings:** the searches for lock holders and the watchdog's searches continue with other processes, and repeat a blocked one. `findInodePath` falls back to the node id. The last is by reading, for the kernels whose links in `/proc/PID/fd` take the lock, and has no test.
- **Rejected:** a plain timeout, which would fail inspections of ordinary calls on an overloaded machine. Treating every `execve` as unrestartable, which would extend the limits of traced callers to all programs on the volume. Accepting a pending `SIGKILL` in a process with one thread: another thread's `exit_group` leaves the same state.
- **Tests:** `TestScriptStartsDuringTheRenameOfItsInterpretersDirectory`, `TestStopFailsWhileAnExecveBlocksTheAttach`, `TestBlockedCallFileOccupiesOneThread` and `TestThreadThatIsKilledInExecveHasASignalInItsExitStatus`.
- **Cost:** one goroutine for each inspection of a thread that need not be waiting for a reply; `ReadCall` is unchanged. The lookup of an interpreter has the limits of a traced call during a rename. An attach that was given up still happens once the `execve` ends, and can give `EINTR` to an `epoll_wait` of that thread.
