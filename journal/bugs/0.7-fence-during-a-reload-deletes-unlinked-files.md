# A fence during a reload deleted unlinked files that were open

- **Found by:** a model tester of histories. 0.6.0 has it too.
- **How it showed:** the node was fenced between the successor's join and its last pin. Up to 8% of its synced, unlinked files then gave `ESTALE`.
- **Cause:** the next incarnation pinned them only in the background, and the predecessor's leave, which deletes the old pins, did not wait for that.
- **Fix:** the leave follows the pins of whichever incarnation completes the takeover.
- **Test:** `TestUnlinkedFilesSurviveAFenceOfTheSuccessorBeforeItsPins`.
- **Cost:** none without a fence.
