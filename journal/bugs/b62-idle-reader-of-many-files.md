# B62: an idle reader of 1,000 growing files gets its node fenced

- **Found by:** independent test of programs.
- **How it showed:** the reader's node grew to 900 threads, missed its heartbeats and lost its lease.
- **Cause:** all notifications ran at once, and again for each heartbeat that reported them. Each searched all descriptors of the reader.
- **Fix:** 16 run at a time, and each only once. One that takes over 250 ms frees its slot, so that a wait for another node blocks no other. A search remembers the descriptors that it has seen.
- **Test:** `TestIdleReaderOfManyGrowingFilesNeedsFewThreads`, whose peak fell from 1,240 threads to 30.
