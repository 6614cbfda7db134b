# Open: FIONREAD lacks a synced shared append

- **Found by:** `TestHiddenCallersUnderRandomFaults`, in 2 of 4 runs with the race detector on overloaded cores, and 0 of 8 with visible callers.
- **How it shows:** once the append was the node's own, and once another node's.
- **Cause:** unknown. No fix was tried, and there is no directed test.
