# K40: a second connection or a server restart cost a mount its disk

- **Found by** a review of the documents, and reproduced by the independent test of the operator's commands.
- **Symptom.** A bare TCP connect to a node's port ended that node's connection, and the mount failed until it was restarted.
- **Cause.** The server let every connection replace the previous one, and the client never reconnected.
- **Fix.** The server keeps the connection of a node that is on. Keepalive probes end that of a rebooted host. The client reconnects during an attach,
  when it has no writer, and only to the same volume with the same labels.
- **Tests.** `TestSecondConnectionDoesNotDisturbMount`, `TestMountsRecoverFromCrashOfServer`, `TestNodeDoesNotReconnectToAnotherDisk`.
  `TestNBDConnectionReplacesItsPredecessor` now fences the predecessor first, and writes through its raw connection: it had attached one name twice on one host.
