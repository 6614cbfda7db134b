# A node rarely did not exit after `umount -l`

- **Found by:** independent test of the node's own descriptors, in 6 of about 470 rounds, and 1 of about 265 before that change. 0.4.0 was not run.
- **How it showed:** programs stored to mappings while another node wrote and truncated those files. After `umount -l` and their kill, the node still ran 5 s later, and the one that was watched also 30 s later. Data and marks were not checked.
- **Cause,** from goroutine dumps and reading: the connection ends after `waitForMarker` has sent its marker, so no reply arrives. A recall waits there, and `PublishAll` behind it.
- **Fix:** `waitForMarker` also returns when the device stops. It succeeds if the connection has ended, as it does when that precedes the marker, because no request can arrive any more.
  An error there would discard an accepted write that waits for a drop of pages. After a failed read of the device it returns that error.
- **Test:** `TestWaitForWritebackReturnsWhenTheConnectionEnds` drops the marker of a real connection, and failed before. The load that first showed the bug was not repeated.
