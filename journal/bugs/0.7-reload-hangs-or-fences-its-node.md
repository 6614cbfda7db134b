# A reload could hang its mount, fence its own node, or block others (E313, E314, E316, K30)

- **Found by:** model testers of a node's life cycle and of histories.

| How it showed | Cause | Fix |
|---|---|---|
| With a failing fence agent or a full `/dev/shm`, the mount and other nodes' renames hung | The old process retired before anything had tested a join, and needs the same join to continue | The new process checks the agent, NBD servers and certificates, the stamps, `/dev/shm` and etcd's quota before `Prepared`. After a failed attempt to continue, the old one stops renewing its retired lease |
| After `umount -f`, that process aborted another mount | Its loop never ended, and opened the abort file by device number | The loop ends with the connection. An abort file counts only if the connection outlasts its open |
| With an agent, the death of the old process or a store outage switched the new one off | Both have one name, and only the old one could record its leave | The member record says `retired`, and its fence switches nothing. The new process records the leave too. The old one revokes a killed successor without a fence |
| A stopped successor blocked other nodes for 15 s or 2 minutes | The old process renewed a lease for which nobody answered | Before the commit it kills a successor that is stopped for 2 s. After it, only the successor renews that lease |
| A pause or store outage of 2 minutes during the takeover ended the mount. So did 100,000 open files on a busy host | The limit counted elapsed time | It counts successful renewals since the last adopted file |

Found by reading: the old process's death during a slow takeover let other nodes revoke the locks and pins that were still to be adopted; the successor's attach released those pins;
and renames that a revocation of the predecessor had completed never reached the kernel.

- **Rejected:** resuming the retired incarnation itself, which would need every task of a session to be restartable. Forwarding a late SIGTERM to the successor: Ctrl-C reaches both, and a second signal ends a node at once.
- **Remaining:** E540. A reload from 0.6.0 gets the checks and the `retired` record, but its old process keeps its timeouts. A coordinator of 0.6.0 ignores that record.
- **Tests:** `TestSignals...OfAReload` kill, terminate and pause each process at five stages. The others are in `test/applications/reload_faults_test.go` and `test/fencing/nbd_reload_test.go`.
- **Cost:** three calls of the agent and a TLS handshake for each stripe, while calls continue. One read, and with an agent one commit, while they wait. Each fence by an agent has one more read.
