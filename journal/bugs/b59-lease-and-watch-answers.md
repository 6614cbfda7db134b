# B59: wrong answers of keepalive and watch progress

- **Found by:** independent tests of the key store and of recovery.
- **How it showed:** a keepalive reported a full TTL for a lease that was being revoked. A progress revision was below a delivered event's, so the
  etcd client repeated events.
- **Cause:** a slow revocation looked like a pause of the leader, which reset all deadlines. The progress request read its revision and then sent
  newer events.
- **Fix:** a deadline that had passed at a check stays for the term. A progress request sends only the events up to its revision.
- **Test:** `TestExpiredLeaseIsNotRenewedDuringASlowRevocation`, `TestWatchProgressDoesNotPrecedeDeliveredEvents`.
