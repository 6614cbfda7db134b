# The generated mount unit failed the boot for some mount points

- **Found by** a model tester of this release's fixes, with systemd 252. 55cf7b39 caused both cases.
- **Symptom.** With `/home`, services with `ProtectHome=` failed, among them the store and systemd-networkd, so the node never started. With a symbolic link, the boot waited 30 s, and dependent services never started.
- **Cause.** systemd cannot build that sandbox while `/home` gives `ENOTCONN`, and the unit reserved it before `sysinit.target`. systemd also refuses a mount unit whose path has a link.
- **Fix.** For `/home`, `/root` and `/run/user` the mount command only waits for the service, so `RequiresMountsFor=` still works. A path with a link gets no mount unit, as in 0.6.0.
- **Tests.** `TestMountUnitOfHomeLeavesTheReservationToTheNode`, `TestGeneratorSkipsAMountPointWithASymbolicLink`. The tester's boots in a guest pass.
- **Cost.** Those mount points are uncovered until the node starts: L221.
- **Rejected on paper.** An empty read-only tmpfs answers `stat`, but gives root an empty directory, and the node would have to replace a mount that it cannot tell from the operator's.
