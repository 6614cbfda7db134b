# A reload abandoned the update of the kernel after a fence or a skip

**Found by** the tester of skipped nodes.

**Symptom.** With 10,000 cached directories, a reload right after the node's return left `getcwd` with old paths for 7 to 11 of 20 jobs, 30 s later.

**Cause.** `ApplyMissedBroadcasts` ends with its incarnation. A rejoin starts it again, but a reload did not.

**Fix.** The handover state says that an update is unfinished, and the successor repeats it. Waiting for it was rejected on paper, because it can take minutes.

**Test.** `TestSuccessorFinishesTheUpdateOfTheKernel`.
