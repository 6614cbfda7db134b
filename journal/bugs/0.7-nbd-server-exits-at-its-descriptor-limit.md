# The NBD server exited at its descriptor limit

- **Found by** a model tester, who compared the code with accept(2).
- **Symptom.** 300 idle connections without a certificate ended a server whose limit was 256 descriptors. Every node then lost its unpublished writes.
- **Cause.** `serveConnections` took any error of `accept` for the end of its listener.
- **Fix.** It retries after 100 ms unless the listener is closed, as the store's client port and the server's control port do.
- **Test.** `TestNBDServerOutlastsItsDescriptorLimit`.
- **Cost.** None.
- **E322.** Such connections still delayed mounts, resumes and fences. They now get a quarter of the descriptors, at most 4,096, and the oldest gives way: `TestIdleConnectionsLeaveTheNBDServerItsDescriptors`.
