# The simulation did not count a truncation by path as a write

- **Found by:** seed 1062 of `TestSeeds`, at e8b9d2b.
- **How it showed:** a file was marked "although none of its writers" had a fault.
- **Cause:** the model. A node had taken the exclusive lock for a truncation, and was fenced before it could commit. Its only handle was read-only, so the model did not count it as a writer.
- **Fix:** each truncation adds its node to the file's writers. The seeds, limits and workload are unchanged.
