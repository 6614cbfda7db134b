# K29: any local user controlled the store of a local cluster

- **Found by** a review of the documents, and reproduced by the independent test of the operator's commands.
- **Symptom.** After root's `up`, another user rewrote a file's mode, deleted a snapshot and removed a quota.
- **Cause.** The replicas listened on loopback without any authentication.
- **Fix.** `up` starts them with `--owner-only`. They ask the kernel (sock_diag) who owns the other end of each client and peer connection, and admit only their own user and root.
  A closed socket, which the kernel reports as root's, is refused. etcd listens on private Unix sockets, to which its process forwards.
- **Tests.** `TestLocalStoreRefusesOtherUsers`, `TestClosedPeerHasNoUser`.
- **Cost.** One more copy of each message under `up --store etcd`. The kernel needs `CONFIG_INET_TCP_DIAG`.
