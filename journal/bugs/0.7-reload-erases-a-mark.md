# A failed reload erased the mark of an output

- **Found by** two model testers.
- **Symptom:** after a fence or a full etcd just after the join of a successor, `mv` delivered 7 of 588,902 bytes.
- **Cause:** only the last step of the adoption reset the predecessor. The next incarnation inherited its entry for a failed handle, and removed it.
- **Fix:** `SetPredecessor` names the heir, and no other incarnation inherits. No cleanup can be skipped any more.
- **Test:** `TestFailedAdoptionKeepsTheMarkOfAnOutput`.
- **Cost:** none.
