# A short restart of a replica needed a snapshot, which then slowed the clients or failed (E334)

**Found by** a tester of 0.6.0, a model, on 48 machines. After 8 s at the peak a replica needed the whole state. Its transfer left the clients a quarter of their rate, and three transfers ended with `connection timed out`.

**Causes.** The log stayed on disk only for a follower that answered. The transfer filled the queue of the leader's network. `TCP_USER_TIMEOUT` of 2 s also ends a connection whose receiver reads nothing, as during a sync;
that gives the same error in a test, but the cluster's logs do not show whether it was the cause there.

**Fix.** [Every replica keeps the log, and the leader paces the catch-up](../decisions/replica-catch-up.md#a-replica-that-is-down). A snapshot's connection has a timeout of 30 s.
The first version never released the log of a single replica, which sends no heartbeats.

**Tests.** `TestReplicaThatWasDownCatchesUpFromTheLogOnDisk`, `TestLogIsReleasedWhileNoReplicaIsDown`, `TestClientsKeepMostOfTheirRate`, `TestSnapshotSurvivesAReceiverThatReadsNothingForSeconds`.
