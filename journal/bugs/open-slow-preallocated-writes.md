# Open: preallocated writes stall on a full volume with a snapshot

- **Found by:** the independent test of the fixes of preallocation.
- **How it shows:** about 170 writes in 70 s, against 512 in 11 s without the snapshot. Before 97bcada they failed with ENOSPC.
- **Not fixed,** and there is no test.
