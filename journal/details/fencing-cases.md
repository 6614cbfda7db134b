# Fencing: rare cases and test runs

This completes [Fencing](../../docs/fencing.md), as of commit e4d441f. `fence check` refuses a disk that holds anything but a leasefs volume, and checks the file fence in one step.

## File fence

A node that has exited is recognized by the release of its lock on the disk file, so nothing is left behind after a crash. After a reboot, the file is
recognized by its inode number and birth time. A copy of it is refused while the store lists members of the original that cannot be shown to
have exited; `fence --force` ends that.

## Reservations

If two hosts reset a SCSI unit at the same moment, I/O can stall for one command timeout, and the locks pass on that much later.

A target with TAS=0 in its Control mode page sends no reply for an aborted command. On such a target all
nodes suspend their disk I/O for about a second before the reset, and for at most 3.6 s. A node that cannot
reach the store in that time, or that is overloaded, may still wait for the command timeout.

Data goes through the multipath device, and reservation commands through each path's own.

| Event | Result |
|---|---|
| Some paths are down | Mounts and fences need one working path. A mount removes the host's earlier keys from the others |
| A path returns or is added | The node registers it within a second, or at once if a write takes it. A fenced node stays fenced |
| The path fails during that registration | The node gives up its unpublished writes and rejoins |
| A key belongs to no running node | The next fence removes it |
| The controllers of one native NVMe device have different host IDs | The mount is refused |

The disk identifies a host by its NVMe host ID (`/etc/nvme/hostid`), iSCSI initiator name or Fibre Channel
port name. A node refuses to mount if a member on another host has one of its names, or if a path carries
the key of another host's node. It also refuses the names of a fenced host, which may only be paused, until
that host has joined again. Give each host its own name. A path added later under another host's name escapes the fence until the node notices.
On transports without names, such as SAS, a host without a key cannot mount until all fenced hosts have rejoined or are released with `--force`.

To move a name to new hardware, unmount first. After a crash, let another host fence the old node, then run `leasefs fence NODE --force`. If no other host has the disk, also clear the keys with `sg_persist` or `nvme resv-release`.

## Agents

Volumes with the same agent, options and node name share one switch, so none rejoins while such a node is paused. They must run as one user and share `/run/lock`.

The agent reads the options, `action`, `plug` and `nodename` (both the node's name) from standard input.
A node calls `on` for itself before it writes, and `off` for a victim. Each result is confirmed with
`status` (exit code 0 for on, 2 for off), in up to three attempts. A node refuses to mount unless:

| Check | Catches |
|---|---|
| `status` of `leasefs-absent-node.invalid` fails or reports off, and the node's own reports on | An agent that ignores `plug`, such as `fence_ipmilan` with `ip` |
| All members have the same options, except those named like credentials, paths, timing or logging | A plug that is another machine on another device |
| `status` of a running member reports on | A device that reports the nodes of other devices as off |

If an agent reports unknown names as off, only a mounted node or `--force` can record the fence of a node that is already off.

A name is switched on only while no earlier process with that name has the disk open on the host, and
no other node is switching it off. An `off` can hit a node that has rejoined only if the fencer itself
was paused or cut off from the store for 5 s. The node's next write then fails and it rejoins again, or, with a
power agent, it must be switched on by hand.

The NBD server syncs every write before its reply. A write that gets no reply waits until the agent has switched its node off. The file of an `nbdfuse` also works as `--disk`.

## What was tested on what

| Method | Tested on | Result |
|---|---|---|
| File | Linux 7.3, ext4 and tmpfs: real processes, running or stopped at a random instruction | 0 of 800 wrote late |
| File | Linux 7.3, ext4, XFS, Btrfs and overlayfs on ext4: a write held in flight below the file system | The fence waits; without `fallocate` it returns first |
| Reservation | Debian's Linux 6.1 and 7.3 in QEMU: LIO over iSCSI, three initiators, 512-byte and 4 KiB sectors | Writes are rejected and drained; without the reset one lands late |
| Reservation | Debian's Linux 7.3 in QEMU: the kernel's NVMe over TCP target, three hosts, both sector sizes | Writes are rejected and drained, also for a second fencer |
| Reservation | Both targets under Linux 7.3, with two mounts, one of them paused, then killed | The lock passed on after 8.0 s (SCSI) and 7.7 s (NVMe); the node rejoins |
| Reservation | Debian's Linux 7.2 in QEMU: both targets under `multipathd` 0.9.4, with paths that fail, return or are added, and with cloned hosts | Every path is fenced and drained; clones are refused |
| Reservation | The same with native NVMe multipath, one host | Writes continue on an added path |
| Agent | `fence_leasefs_nbd` on loopback, also under two mounts: through nbdfuse 1.14 with the client of nbdkit 1.32, and with three stripes | Writes are rejected and drained; the node rejoins |
| Agent | ClusterLabs `fence_ipmilan` 4.12 with a mock `ipmitool`, under two mounts | Only the victim is switched off; `ip` without `port_as_ip` is refused |

Not tested: ALUA, PCIe NVMe, Fibre Channel, hardware arrays, cloud disks, the kernel's NBD client, real
power or fabric agents, and a real reboot. All initiators ran in one kernel. PREEMPT AND ABORT deadlocks LIO's `tcm_loop` in Linux 6.1.

```
go test ./internal/fence -fence-rounds 200    # as root for loop devices
go test ./internal/fence -run VirtualMachine -timeout 1h -guest-kernel DEBIAN_PACKAGE_OR_DIRECTORY [-guest-run PATTERN]
go test ./test/fencing
```

The second command uses `test/guest/run`, and needs Debian's `open-iscsi` and `multipath-tools`. Its NVMe guests need
a kernel from 6.13 on; `-run VirtualMachine/scsi` omits them.

Every method copies the data once into an aligned buffer. Time of one synchronous write, as the range of
three runs of `go test ./internal/fence -run '^$' -bench Write` on a 32-core AMD EPYC virtual machine with
ext4 on a virtual disk:

| Size | Plain direct write | Through the file fence |
|---|---|---|
| 4 KiB | 158 to 166 µs | 157 to 176 µs |
| 4 MiB | 2.6 to 3.1 ms | 2.9 to 3.1 ms |
