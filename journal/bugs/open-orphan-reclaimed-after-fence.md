# An open file without a name is reclaimed after a fence (open)

- **Found by:** independent test of client programs. 0.4.0 has it too.
- **How it showed:** a node paused for 10 s with a synced temporary file open, and an input that another node had replaced by `rename`. Afterwards `pread`, `sendfile`, `lseek` and `fstat` gave `ESTALE`.
  No call returned wrong bytes. 3 of 3 runs; a pause of 2 s passed.
- **Cause:** the sweep of a fenced incarnation deletes its pins, and another node then reclaims the orphans.
- **Why it is open:** no node can tell a paused node from a dead one. To keep its pins would leak a dead node's space. A grace period only moves the limit, and delays the writes that wait for that space on a full volume. None was tried.
- **Test:** `TestOpenOrphanSurvivesAFence` is expected to fail.
