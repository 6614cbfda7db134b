# A node that lost its lease never joined again

- **Found by** `TestRandomFaults` with seed 8, on an overloaded machine.
- **Symptom.** After a partition, the node stayed unhealthy and every call on its mount blocked until it was killed.
- **Cause.** The rejoin withdraws all cached names, which waits for the end of the walk that got each one. The walker's GETATTR after its LOOKUP
  waited for the next incarnation, if it missed the 250 ms in which calls fail. With that period set to 1 µs, 2 of 4 runs hung, and their goroutines showed the cycle.
- **Fix.** While the node is unhealthy, it interrupts every request of the walker, not only its lookups.
- **Test.** `TestRejoinDuringTheRefreshOfAName`.
- **Cost.** None: a failed walk only caches nothing.
