# A rename beside a local fallocate and remote appends stalls for 5 to 7 s (open)

- **Found by:** independent test of mixed calls on one file. It is a regression: the rename took 1 s in 0.4.0.
- **How it showed:** one node renamed a file and called `fallocate` on it, while another appended. The file's users stalled for 5 to 7 s, and for 2 s without the `fallocate`. No data was lost.
- **Cause, from reading:** before it releases the file's lock, `lockInodeAfterAllocation` confirms that the kernel has applied the reply to the `fallocate`. That needs the kernel's lock of the file,
  which the rename holds while it waits for the appending node. Only `allocationReplyTimeout` ends the deadlock.
- **Fix:** none was tried, for lack of time. The wait keeps a late reply from zeroing another node's newer data in the page cache.
- **Test:** `TestRenameDoesNotStallBesideFallocateAndRemoteAppends`, expected to fail. It showed the bug in 10 of 10 runs.
