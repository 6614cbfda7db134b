# `fsck --repair` on the old store overwrites files of the recovered volume

- **Found by** an independent test of recovery beside a second store.
- **Symptom.** A repair that relocated chunks ran on the old store during a `recover` of a restored one, and damaged 486 of 600 closed files. 0.4.0 has it too.
- **Cause.** The repair checked the stamp once. It writes without a fence and has no member slot, so `recover` neither finds nor fences it.
- **Partial fix.** `relocateChunk` repeats the check before each write, which costs three disk reads and one store read for each chunk.
- **Still open.** A repair that pauses between the check and the write overwrites one chunk. A complete fix attaches through the fence and writes a member slot, as a node does. It was not tried, for lack of time.
- **Tests.** `TestRepairOfASupersededStoreStopsAfterOneChunk`, and the expected failure `TestRepairOfASupersededStoreWritesNoData`.
