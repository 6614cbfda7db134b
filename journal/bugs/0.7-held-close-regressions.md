# A held close interrupted other threads, and failed after a lazy unmount

A model tester found both in the [held close](../decisions/cost-of-the-last-close.md#a-constant-cost), before its release.

| | Other threads | Lazy unmount |
|---|---|---|
| Symptom | Without a signal handler, `epoll_wait` gave `EINTR`, and a `write` to a pipe was short | `close` gave `EIO`, and the complete file was marked |
| Cause | The kernel queues an ignored signal, such as `SIGCHLD`, if its target is traced, and wakes another thread for it | The early reply let the close drop the last reference to the mount, so the node shut down before the second commit |
| Fix | Only a process with one thread is held | The shutdown waits for held closes, unless the node is blocked |
| Test | `TestCloseBesideAnotherThreadIsNotHeld` | `TestHeldCloseSucceedsAfterItHasEndedTheConnection` |

Holding a thread that is not the main one and has no child passed the tests too. It was rejected, because `kill` accepts any thread's id, and an exiting thread passes its children on.
By reading, the other stops of package `calltrace` have the same effect on ignored signals.
