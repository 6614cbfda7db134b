# A test's reserved port was already in use

- **Found by:** a full test run. `TestWrongStripesAreRefused` could not restart an NBD server on a port that it had reserved and left idle for seconds.
- **Cause:** ports are reserved by locks on a file of `/proc`, and each mount of `/proc` has inodes of its own. So the clusters of tests with hidden callers saw no
  other test's reservations, although they share the network namespace. A lock from both sides confirmed that gap; who had the port in that run is unknown.
- **Fix:** those tests bind the host's file into their `/proc`.
- **Test:** `TestNamespacesShareTheFileThatReservesPorts`.
