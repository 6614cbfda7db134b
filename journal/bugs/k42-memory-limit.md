# K42: listings and blocked writes exceed `--memory-limit`

- **Found by:** independent test of the known bugs.
- **How it showed:** with a limit of 64 MiB, 300 open listings took the node to 208 MiB, and 200 blocked writes to 144 MiB in 100 s.
- **Cause:** nothing evicted a listing's page. At the limit for requests, the node still reads one a second, so that it receives interrupts.
- **Fix:** the pages of idle listings share an eighth of the limit. Beyond it, a listing drops its page and reads it again.
- **Test:** `TestOpenListingsShareAPartOfTheMemoryLimit`.
- **Open:** blocked large calls still add up to 1 MiB a second (`TestBlockedLargeWritesStopGrowing`). The kernel requires a full buffer for each read of the device. Not reading would keep killed callers
  from exiting, and refusing the excess would fail unrelated writes beside a dead node. A listing also keeps 8 bytes for each name that it has returned.
