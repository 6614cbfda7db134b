# The units ignored `RequiresMountsFor=`

- **Found by** a model tester, with one boot and one clean shutdown of systemd 252.
- **Symptom.** A service wrote its first result beneath the mount. At the shutdown the node stopped first, and the service's log was marked.
- **Cause.** That directive selects mount units, and there was only a service. Nothing covered the mount point before the network was up.
- **Fix.** A generator adds a mount unit for each enabled service. Its command reserves the mount point, and waits for the service. `leasefs-reserved@.service` holds `sysinit.target` until the reservation exists.
  The service's `ExecStop` waits for the services that require the mount, and `leasefs-late-unmount@.target` delays the unmount until all services have stopped.
- **Tests.** `test/guest/boot-test`, and those in `test/cli/mount_unit_test.go`.
- **Cost.** Two more units and a generator. If the node's first start fails, dependent services still start, and get `ENOTCONN`.
- **Rejected on paper.** A mount unit with `After=` the service: systemd ends its start job as soon as the reservation appears, and at the shutdown it exposes the directory while services run.
  `chattr +i` in place of the reservation gives readers an empty directory, and not every root file system has it.
- **Failed.** Without `leasefs-reserved@.service`, an early service won the race with the mount command in the first run.
