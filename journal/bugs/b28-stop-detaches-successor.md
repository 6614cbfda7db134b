# B28: a stopping node detached its successor's mount

- **Found by** the independent test of deployment.
- **Symptom.** After `umount -l` and a new mount, SIGTERM to the old process unmounted the new one, and files went to the local directory.
- **Cause.** The node unmounted a path.
- **Fix.** Nodes and snapshot mounts record their mount's device number. They detach only a mount with that number, and only while their connection exists, after which the kernel reuses it.
- **Test.** `TestStopLeavesTheSuccessorsMount`.
