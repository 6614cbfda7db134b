# Many waiters for disjoint byte ranges take superlinear time (E354)

- **Found by:** a model tester: 45 s for 1,600 waiters behind a lock of the whole file.
- **Cause:** each grant read the whole queue, and compared every queued request with every held lock.
- **Fix:** one commit grants up to 104 requests that nothing blocks in one state and that do not conflict with each other, which equals a series of single grants. An interval tree replaces the comparisons. The order of the queue and the stored keys are unchanged.
- **Tests:** `TestWaitersForDisjointRangesShareCommits` (1,200 requests for 200 waiters before, under 40 now), `TestSharedCommitKeepsExclusionAndOrder`, `TestRequestsOfOneCommitHaveTheirOwnResults`, `TestLockIndexAgreesWithAScan`.

Milliseconds until all waiters of two nodes have their locks, alternately on three cores of a busy machine. The two parts were not measured apart; the last row has no shared commits.

| Waiters | Before | After |
|---|---|---|
| 200 | 391; 343; 319 | 27; 26; 29 |
| 600 | 2,494; 3,258; 2,517 | 120; 88; 82 |
| 1,200 | 16,595; 18,240; 16,069 | 263; 297; 242 |
| 200 and 1,200, which unlock at once (one run) | 578 and 4,125 | 257 and 2,843 |
| 200 and 1,200, whose holder unlocks one range at a time (one run) | 480 and 12,828 | 392 and 6,122 |

**What remains.** Each unlock or step still reads all locks and waiters of the file, and rewrites the node's key: 2 ms among 200 and 5 ms among 1,200. A key for each range would end that, but changes the format.
