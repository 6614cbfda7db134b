# A replica exits with `ENOSPC` long after its disk has space again

- **Found by:** an independent test of the operator's tools.
- **How it showed:** the data disk was full for 0.5 s. At their next switch of log segments, replicas exited although over 60 MiB were free.
- **Cause:** the switch returned the stored error of the background task that fills the next segment with zeros.
- **Fix:** the switch repeats a failed fill once. A failed removal, rename or sync of the directory stays fatal, because a retry could leave a gap between the segments or skip that sync.
- **Test:** `TestSegmentSwitchRepeatsAFailedZeroFill`.
