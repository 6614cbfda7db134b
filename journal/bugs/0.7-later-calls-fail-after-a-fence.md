# Calls that started after a fence failed (E329)

**Found by** the testers of 0.6.0's cluster and clients.

**Symptom.** Six nodes that resumed from a freeze failed 44,717 writes, most of which had not started. With a lost lock and 380,000 foreign descriptors, every call failed for 29 s.

**Cause.** `vfs` fails all calls for 250 ms and during the search for lock holders, because it cannot tell which the kernel had queued.

**Fix.** `fusefs` can: it notes the last request id at the first empty queue after the fence, and holds higher ones until that period ends. They then wait for the rejoin.
Letting them wait in `vfs` was rejected on paper. Each context would need its request, and an admitted change that waits for the next session deadlocks with the wait for admissions.

A hold ends early, and the call fails as before, if the search fails, as beside an `execve` that is itself held, or if an admitted change remains 1 s after it.

**Test.** `TestCallThatStartsAfterAFenceWaitsForTheRejoin`.
