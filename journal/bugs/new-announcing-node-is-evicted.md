# A healthy node is evicted while it announces a truncation

- **Found by:** independent test of announced truncations.
- **How it showed:** a paused appender kept its lease through 45 s of elections. After 35 s a reader revoked the truncating node's lease, which lost its mapped stores.
- **Cause:** the release waits for the truncation, and that for the appender, but nothing extended the recall's deadline.
- **Fix:** the announcement extends it. The wait for suspended writeback would be the wrong place, because the release can also block in the invalidation.
- **Test:** `TestLongAnnouncementExtendsTheRecall`.
- **Cost:** the reader waits until the appender answers or loses its lease, which took 50 s in that scenario.
