# A fence kills the parent of ten workers with `fcntl` locks

- **Found by:** a model tester of client processes.
- **How it showed:** ten workers had `fcntl` locks through one inherited descriptor. A fence also killed their parent, which had no lock, and its unrelated child.
- **Cause:** a file's slot in the shared state has room for nine requesters. Beyond that, every process with the description counted as a holder.
- **Fix:** a chain of overflow slots from the end of the state. The link uses the slot's padding, so the layout keeps its size and a node still reads the state that 0.6.0 has left. The old rule remains for a full `/dev/shm`, and beyond 65,536 overflow slots.
- **Tests:** `TestParentOfManyHoldersOfProcessLocksSurvives`, for a fence, crash and stop, and `TestFileKeepsEveryRequesterOfItsProcessLocks`.
- **Cost:** the limit of a mount's open files falls from about 4.19 to 4.13 million.
