# An empty transaction made a node report a rollback of a healthy etcd

- **Found by** a model tester of the connectors, with a load balancer before three members.
- **Symptom.** After a rejoin, "the key store's revision went backwards" ended the mount.
- **Cause.** The release of pins applied an empty deletion. etcd treats a transaction without operations as a serializable read, so a follower answered with its older revision. Conditions alone were as stale.
- **Fix.** The client adds a count of one key to each such transaction, which makes it linearizable.
- **Test.** `TestTransactionWithoutOperationsIsLinearizable`.
