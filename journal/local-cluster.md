Status: current, except that nodes without root are superseded by [identified-callers](decisions/identified-callers.md).

# The local cluster and the configuration

## Problem

`up` is both the first thing that a user runs and the base of every fault test. It has no supervisor, because a
killed process must stay dead. Each later `up` or `down` must therefore rebuild the truth from `cluster.json` and
`/proc`, whatever was killed, stopped or deleted in between.

## Decisions

| Question | Choice | Rejected, and why (by reasoning unless a figure is given) |
|---|---|---|
| Is a recorded process still ours? | Boot id and start time, checked while a pidfd is held | The pid alone is reused. `kill(pid, 0)` succeeds on a zombie, and a zombie leader can still have threads that hold the disk |
| `kill -9`, then `up` at once | A process counts as present only after it answers a probe | One look at `/proc` sees a dying process as alive and never restarts it |
| When does a mount serve? | The node's `/health` | `stat` of the mount point blocks on a stopped node, and succeeds on the bare directory |
| Ports | Random, outside the ephemeral range, reserved by a lock, kept in `cluster.json` | See "Ports" below |
| An interrupted first `up` | `format_pending: true` until the format succeeds | With `formatted: true`, a tool that rewrites the file without that key would cause a reformat |
| An etcd member with a deleted directory | Remove it and add a new member; about 7 s, most of it etcd's wait before it accepts a change | Under its old id it would vote without its log |
| Layout of the configuration | Flat keys, equal to flag names | Sections by command repeat `endpoints` and the TLS files for each command. The cost: a replica and a node on one machine need two files |

## Ports

The first version picked a random port from 10000 to 32767, checked it with `bind`, and let the daemon bind it later.
A full test run failed with "address already in use". There were two causes:

- Two clusters could pick the same port before either daemon listened, or while one daemon was down.
- The range was meant to lie below the ephemeral one, but that is configurable. Some test machines use 16384 to 32767,
  so that any outgoing connection could take a port.

| Option | Result |
|---|---|
| Port 0 | An ephemeral port, which an outgoing connection can take while the replica is down |
| One loopback address for each cluster | The endpoints are specified as 127.0.0.1 |
| Pass listening sockets to the daemons | Nobody holds the socket of a killed daemon, and a holder would accept connections that should be refused |
| Hold a bound socket with `SO_REUSEADDR` | A later `up` cannot add its own while the daemon listens |
| A directory of lock files | Leaves files behind, and users cannot share it safely |
| Shared byte-range locks on `ip_local_port_range` (chosen) | No files, any number of holders, and released by the kernel. Every daemon inherits the locks of its whole cluster |

A cluster that is entirely down holds no port. The test harness holds the locks for it.

Wrong guess: that a killed daemon can count as dead before it has closed its sockets. A thread closes its files before
it becomes a zombie, and `IsAlive` waits for the last thread.

## Measurements

One run each, on a 32-core VM with a load average above 60 from other work, with the bundled store:

| Nodes | `up --detach` | `up` again | `down` |
|---|---|---|---|
| 48 | 0.9 s | 0.1 s | 0.1 s |
| 256 | 2.1 s | 0.3 s | 0.4 s |

## What testing found

- `format --force --volume other` overwrote the superblock under running nodes, because the check for members looked
  only at the named volume. It now also checks the disk file's locks and every volume in the store.
- 81 respellings of three configuration files gave no silent misread. Reading the libraries gave two: YAML turns the
  name `1.10` into `1.1`, and the size parser reads `1,5GiB` as 15 GiB. Both are now errors.
- On a file system without direct I/O, the first message was a replica's "invalid argument". `up` now opens the disk
  before it starts a replica.
- Wrong guess in the full-store test: that nodes keep their leases across the restart that raises etcd's quota. In one
  run both lost them, and could not join until the alarm was disarmed. The test had waited for them first.
- The development machine lets only root open `/dev/fuse`, so the path through `fusermount3` ran in a QEMU guest with
  Linux 6.1: `up`, `kill -9` of a node, `up` again and `down`, as an ordinary user.
