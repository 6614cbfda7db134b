Status: current.

# Reservations with multipath and cloned hosts

The problem: in QEMU, the reservation fence of 0.3.0 reported success while the victim could still write.

| Setup | Cause |
|---|---|
| NVMe under dm-multipath | dm turns PREEMPT AND ABORT into PREEMPT, so a write in flight landed after the fence |
| One path down | Registration failed, and dm's rollback unregistered the other paths, which ended the reservation |
| Two hosts with one NVMe host ID | The second replaced the key of the first, and a missing key counted as a completed fence |

A failed path also blocked mounts, an added path was never registered, and with TAS=0 the reset stalled other nodes for 30 s.

## Where commands and data go

| Option | Outcome |
|---|---|
| Refuse dm-multipath (848334f) | Safe, but excludes most SANs. It was the first step |
| `mpathpersist` and multipathd's `reservation_key` | Rejected on paper: multipathd registers a returning path at a moment that the node does not control, so a queued write can follow a fence |
| Commands and data through the paths' own devices | Rejected on paper: it would reimplement path selection and ignore the administrator's configuration |
| Commands through the paths, data through dm | Chosen. With the preemption sent through dm again, the NVMe drain test fails |

Registering a path is dangerous, because the node may already be fenced. It stops its writes, registers, and resumes only
if READ KEYS lists its key more often than before. After a preemption the count is 1. Confirming through an old
path would be simpler, but the old paths may all be gone.

The chosen option leaves one gap. dm can use a new path before the node has examined it, for up to the poll interval of 1 s, or
while the node is paused. That matters only if the path carries the key of another running node, which needs a duplicate
initiator that was on none of the paths at mount.

## Keys name their host

Skipping a failed path is not enough: it keeps the host's previous key, returns, and escapes the next fence. Random keys
cannot be attributed, so a key now starts with a hash of the host name and the firmware UUID. A mount removes all other
keys with its hash, and a fence removes all keys that belong to no writer, such as those of 0.3.0.

The same hash makes registration a compare-and-swap that never replaces another host's key. Comparing initiator names in
the store (848334f) is not sufficient by itself: a clone that is paused between that check and its registration still
replaces the key, and some transports have no name in sysfs. The check stays, because LIO grants access for each initiator name
and portal group, whichever session registered.

After a fence, the target knows nothing of the victim. A clone that systemd keeps restarting would then mount, and restore
the access of its paused twin. So the store keeps the fenced member's record until its host joins again.

| Host identity | Outcome, all on paper |
|---|---|
| Boot ID | A reboot would look like a clone |
| `/etc/machine-id` | Cloned together with the host ID |
| Firmware UUID alone | Some boards have none, or all have the same |
| Host name and firmware UUID | Chosen. A clean unmount leaves a key that any host may replace, so a rename or new hardware needs no command |

## Two faults of LIO

LIO has one access flag for all sessions of an initiator in a portal group, and clears it when any of their registrations is
removed. After a mount had removed the stale key of a failed path, its writes were rejected although its key was registered, and
replacing a key does not set the flag. A mount now probes each path with an empty MODE SELECT, and registers it anew after a conflict.

One run of 50 concurrent fences hung the target for good. multipathd's path checks were the first suspect, wrongly. The stack showed
PREEMPT AND ABORT waiting for an aborted command in the connection's receive thread: when the reservation holder is the victim, LIO
aborts the commands of all hosts, including the fencer's. 0.3.0 quiesced only the reset. Plain PREEMPT before the reset would avoid this too,
but a hypervisor may emulate the reset, and then nothing would drain. So the preemption is quiesced as well.

## TAS=0

| Option | Outcome |
|---|---|
| Omit the reset if TAS=0 | Rejected on paper: TAS says nothing about whether the preemption drains |
| Repeat a slow write on the other nodes | Rejected on paper: the kernel still repeats the original 30 s later, into space that may have been reused |
| Lower the SCSI timeout | Rejected on paper: it changes the host's configuration, and fails slow commands |
| The fencer announces the fence in the store, and all nodes quiesce | Chosen, only where the Control mode page has TAS=0. The 1.2 s notice is within the 2.1 s that a fencer waits anyway |

With four threads writing on a third node during one fence, that node had 21 command timeouts without the announcement, and none with it.

## Three more shared initiators

| Case | Now |
|---|---|
| A clone with the same name and firmware UUID passed for a reboot of its paused twin | The identity has the permanent MAC addresses, which differ on one network. A host with none in common is refused. The key's hash omits them, so that keys stay attributable after a repair |
| A transport without initiator names left no record of a fenced host | Refused. Only the disk's refusal of a second key shows a twin, and a fenced twin has no key. So while a host is fenced, another attaches only if it has a key, is fenced too, or was attached in this process. READ FULL STATUS names an initiator only after its registration, which is too late |
| Native NVMe multipath was checked only at mount | Every disk is polled. A second host ID stops the writes, and a changed one is registered like a new path |

Two cases remain: clones that show no MAC address or share one, and a path that is added under another host's name and takes a write before the node has seen it.
The kernel resends a queued write on a new path by itself, so only data that bypasses multipath would avoid the second.

## The test that failed on 7.2

`TestGuestMountHasNoCommandTimeoutWithoutTaskAbortedStatus` failed in two runs on an overloaded host. In the first, loopback connections to the store timed out until
the writer lost its lease, so the cause was the speed of emulation. The guests now count instructions as time, like those of CI. With the tests unchanged,
all five guests passed on 7.2.13: 64 tests in 28 minutes.
