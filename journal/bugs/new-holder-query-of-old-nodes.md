# New replicas misread the holder queries of 0.4.0 nodes

- **Found by:** independent test of the core. It was never in a release.
- **How it showed:** after the replicas' upgrade and before the nodes', `close` did not wait for a reader that was paused for 0.3 s, which kept the old size.
- **Cause:** the query gained a leading pair of horizons and kept its field number.
- **Fix:** new numbers for the query and for the bitmap that promises its answer. Each side then treats the other version like 0.3, so a
  node subscribes during `open`. No code is specific to 0.4.0.
- **Test:** `TestNodeOfTheFormerProtocolGetsNoRecordedLease`.
- **Cost:** one commit for most opens while the versions are mixed.
