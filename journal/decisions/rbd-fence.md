Status: built. Tested against Ceph 16.2.15 with five OSDs in memory, and the kernel client of Debian's 6.1 in QEMU.

# A fence for Ceph RBD

## Problem

Cloud multi-attach disks stop at 15 or 16 hosts, and SPDK's target at 16 registrants. Ceph has no such limit, but its block devices have no persistent reservations.
It has a blocklist of client addresses in the OSD map, with three traps:

1. `ceph osd blocklist add` returns when the monitors have committed. Each OSD checks a request against its own map (`PrimaryLogPG::do_op`), and gets new maps lazily.
2. An entry expires after an hour by default. A host that was paused for longer can then write again.
3. An address belongs to a kernel client, which outlasts the node's process and serves its reads too.

## Whose address is blocklisted

| Option | Verdict |
|---|---|
| The administrator's mapping, through a fence agent whose `on` removes the entry | Not built. Reads fail during a fence, a late `off` hits the next incarnation, and something must map node names to addresses that change at each boot |
| A RADOS client in the node | Not built. `librbd` needs cgo, and the release is one static program |
| **A mapping with `noshare` for each incarnation** | Chosen. The address has a random nonce, so no entry is ever removed, and a rejoin needs no undo |

The price is a run of `rbd device map` for each join, and two side effects:

- A crashed node leaves its mapping. The kernel keeps each mapping's options in `config_info`, so an unused option, `lock_timeout`, marks it with the index of its base. The next attach removes those that are not open.
- udev's rule points `/dev/rbd/POOL/IMAGE` at any mapping of the image, so a command could open a blocklisted one. `disk.Open` follows the mark to the base.

The mapping gets `osd_request_timeout=0`, because a write that has timed out can still land. An image with `exclusive-lock` is refused: its clients would blocklist each other.

## The epoch barrier

CephFS and the RBD lock make the *next user* wait for the new map. That cannot work here: any of 48 hosts can be next, and the kernel has no call that raises a client's epoch. So the fencer makes *every placement group* have the map.

| Option | Verdict |
|---|---|
| Wait some seconds | A guess |
| `ceph tell osd.* status` | Not built. It needs administrative rights, and shows the newest map of the OSD, which its groups consume later |
| Read many random objects | A guess |
| **Read one object of each group, through a client that has the map** | Chosen. `PrimaryLogPG::do_request` holds a request until the group has the sender's epoch |

The node computes the groups from the objects' names, and covers each value of the hash's low bits. That holds for any number of groups up to the next power of two, and a later split inherits the map.
A write that a group has accepted earlier needs no drain, because it precedes each later access to its object. One that was only queued passes the check again.

The first version of the design read through one new mapping. But a monitor answers a subscription from its own copy, which can lack the last commit. `rbd_get_client` asks the quorum for the latest epoch only when a mapping
shares an existing client, so the fencer maps twice and compares the two addresses.

A group that is down blocks the fence until `--fence-timeout`, after which it is repeated. Nothing else is safe: its primary could be alive with an old map.

## Tests

This machine's kernel has no RBD driver, so the client runs in the guest. The cluster runs beside QEMU in a private network namespace, where it starts in 3 s. The node's user has only `profile rbd`.

| Test | Result |
|---|---|
| Each OSD has the entry when the fence returns | 5 of 5. With the barrier removed, 3 of 5, and after `ceph osd blocklist add` alone, 2 of 5 |
| A node is paused before its disk write, and resumes after another has rewritten the file | `EIO`; no block of the image has the data; the node rejoins; `fsck --checksums` is clean |
| `leasefs fence check` | Passes |
| A crash, a restart and a reload, on a striped image | The old mapping is removed, and nothing stays reserved |
| An OSD is marked down | The fence fails with a timeout, and succeeds once the OSD is up |

The guest stage runs the first two, each in a guest of its own. On a loaded machine the first took 83 s with its boot. The others need `--ceph yes` and `-ceph`.

A wrong guess: the first test only wrote to every object after the fence. That proves nothing about the barrier, because the first refusal gives the victim's client the new map, which its later requests pass on.

Not tested: more than one host, replicated or erasure-coded pools, udev, and any load.
