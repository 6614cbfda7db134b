# `quota list` could fail the start of an NBD node

- **Found by** a model tester of this release's fixes. 73a0943b caused it.
- **Symptom.** A mount beside that command exited with "this host is already connected to that port".
- **Cause.** The check for superseded replicas opened the configured disk, which is the node's only export. Beside a running node it could never succeed.
- **Fix.** `snapshot`, `quota` and `lost-writes` open no NBD export for that check.
- **Test.** `TestStoreCommandsOpenNoNBDExport`.
- **Cost.** With NBD they accept the old replicas, as in 0.6.0: W200.
