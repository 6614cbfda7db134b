# A new leader can forget that it does not know its predecessor's read leases

- **Found by:** CI. `TestCloseWaitsForAReaderThatPausesBeforeItsSubscription` failed once with `killsLeader=true`. It was never in a release.
- **How it showed:** `close` returned within 120 ms of an election, while the reader was paused. So this was not the timeout of
  [K13](k13-k14-late-subscription.md), although the assertion was the same.
- **Cause:** a leader reports all members until every horizon has passed the revision of its first response. It decoded that revision from
  the start of the buffer, and on the inline path the buffer begins with gRPC's five-byte prefix. The result was usually 0.
  The first write of a term waits 56 ms in a handler, whose buffer has no prefix, so it took an inline write that overtook it.
- **Fix:** `AppendHolderReport` takes the response's offset, like `Grant`. No other caller decodes a response in place.
- **Test:** `TestLeaderReportsAllGroupsAfterAnInlineFirstResponse`, which failed 2 of 2 runs before.

## Wrong guesses

The first two versions of the test passed on the broken code. One let the term's first write be the inline one, but that write starts the delay.
The other used a transaction with one put, for which the misaligned parse happens to reach the real header.
