# Each change beside another node's appends takes a second

- **Found by:** a model tester of the fix for [changes that overtake an append](0.7-change-overtakes-an-earlier-append.md).
- **How it showed:** beside two nodes that appended ten lines a second, a third made 4 to 8 extending writes or `utime` calls in 5 s, against 824 to 2,000 on 0.6.0.
- **Cause:** each call waited for two renewals of each active appender key, and the keys stayed active.
- **Fix:** each maintenance pass of a slow appender reads the gate. After two closures within 5 s, its key stays passive for 5 s, so it publishes each append before that returns, and nobody waits for it. More than 32 appends, or 300 ms of publications, between two passes activate the key again. The order still depends only on the key.
- **A second bug:** an append under a passive key returned although its publication was retained, so a later write could overtake it. It now activates the key, or retries until it has the lock. If the publication lacks blocks and the activation fails too, it still returns.
- **Rejected, from reading:** counting the closures that a publication meets. The first appender reopens the gate, so the second never sees one. A request from the waiter would be exact, but needs a new class of keys; a write to the appender's key would count as a renewal.
- **Tests:** `TestRepeatedChangesBesideSlowAppendersRarelyWait`, `TestWriteFollowsAnAppendThatIsRetainedUnderAPassiveKey`. `TestAppenderWithAPassiveKeyBuffersABurst` checks the limit.
- **Cost:** two store reads a second for each slow appender. While its key is passive, each append takes a commit, and waits for a paused lock holder.
- **A second fix (E240):** the first changes, and all beside a fast appender, still waited. The waiter now sends a recall key for each revision of an appender key that it sees, and the appender runs a pass at once. That is only a hint: the waiter still counts two renewals, and a node runs one pass at a time. Beside two appenders, a third node made 121; 90; 100 `utime` calls in 3 s, against 2; 2; 2. `TestRepeatedChangesBesideAFastAppenderDoNotWait` shows it. Each wait costs up to two commits on the waiter, and four on each appender.
- **Still open:** the order requires the waits for a retained append (E241) and for a lock holder (E242).
