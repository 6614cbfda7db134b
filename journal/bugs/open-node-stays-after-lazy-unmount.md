# A node rarely does not exit after `umount -l` (open)

- **Found by:** independent test of the node's own descriptors, in 6 of about 470 rounds, and 1 of about 265 before that change. 0.4.0 was not run.
- **How it showed:** programs stored to mappings while another node wrote and truncated those files. After `umount -l` and their kill, the node still ran 5 s later, and the one that was watched also 30 s later. Data and marks were not checked.
- **Cause,** from goroutine dumps and reading: the connection ends after `waitForMarker` has sent its marker, so no reply arrives. A recall waits there, and `PublishAll` behind it.
- **Fix:** none was tried. `waitForMarker` could also return when the connection has ended.
- **Test:** none yet. It needs a pause point between the marker and its reply.
