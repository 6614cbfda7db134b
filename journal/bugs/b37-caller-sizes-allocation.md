# B37: a caller's values size the node's allocations

- **Found by:** independent test of programs.
- **How it showed:** one append through a ring that was mapped with a length of 1 TiB crashed the node. Two `io_submit` calls of one byte took it to 2.1 GiB.
- **Cause:** the node copied the whole mapping, and the vector of every control block.
- **Fix:** it reads queues by the page, control blocks one by one and `/proc/TID/maps` by the line, and keeps no vector. What a request keeps of entries, mappings and mapped buffers has a fixed limit.
- **Test:** `TestCallerValuesDoNotSizeAllocations`.
