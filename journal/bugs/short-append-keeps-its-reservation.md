# An append that ends early keeps its reservation for 20 s

- **Found by:** independent test of the fix in `large-append-torn-on-full-volume.md`, which caused it.
- **How it showed:** on a 1 GiB volume, an unreadable page cut an append of 800 MiB to 3 MiB. A write of 400 MiB then got `ENOSPC` at 222 MiB, and its file was marked. It passed after the `close`, or 21 s later.
- **Cause:** no request ends such a call, so only a timeout releases its blocks.
- **Fix:** if no piece follows within 250 ms, the node probes the kernel's lock of the file, once for each call. Any request of the lock's next holder releases the reservation.
  The timeout of 20 s remains for a file that the probe cannot reach. The original script now writes its 400 MiB.
- **Tests:** `TestAppendThatEndsEarlyLeavesItsSpaceToOtherWrites` and `TestSlowAppendKeepsItsReservationAndIsProbedOnce`.
