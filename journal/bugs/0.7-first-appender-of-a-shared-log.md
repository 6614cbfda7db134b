# One node's failure failed the readers of a shared log

- **Found by:** two testers (models); E303.
- **Cause:** nothing made the first appender's node read the record again, so its entry stayed that of an output. After an `fsync` it had no entry, so the second appender took the file for its own output.
- **Fix:** the second appender's node sends an event to the first, without a wait. A live node with an open appender lowers its entry or stores the shared log, and passes the event on.
- **Test:** `TestCrashOfTheFirstAppenderKeepsASharedLogReadable`, `TestCrashKeepsASharedLogWithASyncedAppenderReadable`, `TestEntriesOfTwoAppenders`.
- **Cost:** at most two rounds of events until the file is emptied, in the background.
- **Rejected on paper:** lowering the entry at the revocation, because a retry's `>>` before the fence would make the partial output of a dead job readable. Counting subscriptions, because they outlast their descriptors.
- **A third tester (a model)** emptied the log, after which a write and not an open shared it again. A maintenance pass now sends the event too: `TestEntriesAfterTheTruncationOfASharedLog`.
