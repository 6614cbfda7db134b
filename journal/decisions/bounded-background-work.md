# Bounded background work

**Problem.** [Work for every open file](../bugs/0.7-open-files-overload-a-node.md) needs a bound. But a refresh can wait for the kernel's lock of a file, whose holder waits for another node, which waits for a later refresh here. A fixed semaphore can therefore deadlock.

| Option | Result |
|---|---|
| No bound (0.6.0) | 1,935 threads for 600 files, measured |
| A fixed semaphore | Not built: blocked tasks can hold every slot |
| Free each slot after 250 ms, as the notifications did | Not extended: slow tasks add 64 threads a second, which makes all tasks slower |
| Exceed the limit by one only while *every* holder is old (`wait.Limiter`) | Chosen. Tasks that are merely slow keep the limit, and quick tasks pass blocked ones one at a time |

During an outage of the store every task blocks, and the limiter would keep admitting more. So a queue starts nothing while the validity has lapsed, which also leaves the processors to the heartbeat.

There are three queues of one type. In a single one, a notification for which another node waits would follow 100,000 refreshes. And a write that waits for space can block a refresh, while the pin that would let the horizon advance queues behind it.

The writeback probes cannot be cancelled, so they hold their slot until their thread returns. A probe that gets no slot times out; it is never counted as complete or refused.
