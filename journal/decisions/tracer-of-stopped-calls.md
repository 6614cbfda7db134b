Status: built. The watchdog traces the callers that a node stops after their call has taken effect. E60 remains.

# The death of a node kills no caller that it has stopped

## The problem

Two full CI runs in a row failed with "recorder2 holds no lock, but has ended", in `TestHiddenCallersUnderRandomFaults` and `TestMixedCallsUnderRandomFaults`.
Each recorder's last record preceded the `SIGKILL` of its node. Its log was empty, which excludes a crash, because Go prints a trace for `SIGBUS`.

The first guess was a wrong victim of the search for [lock holders](../../docs/consistency.md#lost-locks). But that logs each signal, and neither node nor watchdog had logged one.
The only other source of `SIGKILL` is `PTRACE_O_EXITKILL`. A node sets it when it stops the caller of a [truncation](mapped-resize.md) or of a [directory's rename](broadcasts.md), until it has written `EIO`
to the result register. One recorder had renames of directories in flight, and the other an `ftruncate` beside a `sendfile` of the same file, whose locked page the truncation waits for after the reply.
The exit statuses were not recorded, so the cause of those two runs is inferred. `TestCallerOfAStoppedRenameSurvivesItsNode` shows the mechanism: without the fix, its caller ends with `signal: killed`.

The test was right. The docs promise that only lock holders are killed, and that other calls on a dead node fail.

## Options

Only the chosen one was built.

| Option | Verdict |
|---|---|
| Omit `PTRACE_O_EXITKILL` | The call could succeed before other kernels have the size or the name, which is a wrong answer |
| Write the register before the reply | `ptrace_check_attach` needs a stopped tracee, and the end of the system call overwrites the register |
| Reply with an error, and turn that into success | The kernel would neither move the dentry nor apply the size |
| Queue `SIGSTOP`, and let the watchdog attach after the node's death | A shell reports the job as stopped, and a `SIGCONT` releases it |
| A third process as the tracer | It is killed in the same cases as the watchdog, and costs memory on each node |
| **The watchdog is the tracer** | Chosen |

The node still decides. It passes a socket for each stop, over which the watchdog asks whether the call still waits, and then for the action. The end of the node means `EIO`.
A restarted call or a piece of a write cannot succeed without a further reply, so it needs no `PTRACE_O_EXITKILL`, and the node remains its tracer.

A stop waits for a paused watchdog. A timeout was rejected: the watchdog could attach just then, so that the node's own attempt fails and the call counts as untraceable.
Without a watchdog, as in the second before its restart, the node is the tracer.

## What remains

If the watchdog itself is killed between its attach and the stop, the caller is killed. A thread has one tracer, no register can be written before the stop,
and `exit_ptrace` either detaches or kills. So some process's death always leaves the choice between that and a premature success.
