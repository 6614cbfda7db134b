# The death of a reload's old process deleted unlinked files that were open

- **Found by:** a model tester of limits, with 40,000 open files on a busy host.
- **How it showed:** the old process was killed while the new one was still pinning. Up to 167 of 200 synced, unlinked files then gave `ESTALE`.
- **Cause:** the retired incarnation's lease ended with its process, and the file fence's proof of that exit released its pins.
- **Fix:** the successor [renews that lease](0.7-reload-hangs-or-fences-its-node.md), and puts its own identity into the member record. If the lease ends anyway, the pins are retained until the successor has its own or exits.
- **Tests:** `TestSlowTakeoverOutlastsTheOldProcess`, `TestUnlinkedFileSurvivesAPausedTakeoverWithoutTheOldProcess`.
- **Cost:** one commit in the background of each reload. A fencer of 0.6.0 ignores the identity.
