# A replica exits when it restarts in recovery mode

- **Found by:** a rare failure of `TestEmptiedFirstReplicaOfGrownStoreRejoins` in CI.
- **How it showed:** after `restarting in recovery mode`, the replica exited with `bind: address already in use`.
- **Cause:** another goroutine closes the client listener. `Accept` and a second `Close` return before that call has released the address.
- **Fix:** `rpc.Server.Serve` waits for that call.
- **Test:** `TestServeReturnsAfterItsListenerIsClosed`.
- **Cost:** none.
