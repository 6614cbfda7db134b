Status: current, except that the NBD secret and the release of a fenced node's space are superseded by [nbd-mutual-tls](decisions/nbd-mutual-tls.md) and [retention-after-a-fence](decisions/retention-after-a-fence.md).

# Fencing

The problem: a node can be paused between its last lease check and its `pwrite`, and a write can stay in
flight below the kernel for any time. A fence must stop the first and wait for the second.

## File fence: where the buffers live

The starting point was a buffer file per incarnation on tmpfs, which the fencer truncates.

| Option | Outcome |
|---|---|
| A named file in `/dev/shm` | Rejected on paper. A missing file is ambiguous: the victim may be dead, or the file may have been unlinked (systemd's `RemoveIPC` does so at logout) while still mapped, and then it cannot be truncated. Crashes leave files, and containers get 64 MiB by default |
| A memfd, opened through `/proc/PID/fd` | Chosen. Nothing to clean up or to unlink, it works across mount namespaces, and `F_SEAL_GROW` makes the truncation final. It needs one PID namespace, which `CheckPeer` verifies |

A missing process is not used as the proof of death for a shared file, because an exiting process loses
its `/proc` descriptors before its last write returns, and PIDs are reused. The proof is the release of an
open file description lock on the disk file, which also works across PID namespaces.

Cost, three runs each: with the disk file on tmpfs, which isolates CPU time, a 4 KiB write takes 1.3 to
1.5 µs instead of 0.9 to 1.1, and a 4 MiB write 1.0 to 1.2 ms instead of 0.4 to 0.5. On the real disk the
difference is within the noise (see `docs/fencing.md`).

## File fence: showing that the barrier matters

The first negative control truncated the buffers of a busy writer without the barrier, and compared reads
of the disk just after that and after the writer's exit. It found 0 late writes in 20, so it proved nothing;
presumably the virtual disk serves the read after the queued writes. The test now puts the file system on
a loop device whose image is frozen, which holds a write in flight. Without the barrier the fence returns
first on ext4, XFS, Btrfs and overlayfs, and with it on none. Overlayfs is accepted whatever lies below it,
because in the 6.1 source its own `write_iter` and `fallocate` both hold the overlay inode's lock.

## Reservations: PREEMPT AND ABORT does not drain on LIO

The first design assumed that `IOC_PR_PREEMPT_ABORT` drains. In Linux 6.1, `target_scsi3_pr_reservation_check`
tags each command with the key of the reservation *holder*, and the abort selects commands by the preempted
key. With a write held in the backstore:

| Victim | Preempt and abort | Followed by a logical unit reset |
|---|---|---|
| The first registrant | Drained | Drained |
| Any other | **Returned with the write in flight; the write then succeeded** | Drained |

A test with two initiators in which the victim registers first would have passed. Appliances can change
LIO's vendor string, so the reset is the default for all SCSI disks, and `--fence-skip-reset` turns it off.

The reset has its own faults. Runs of 40 fences, with other initiators reading and writing:

| Variant | Result |
|---|---|
| No reset, two fencers | No error, 10 to 90 ms |
| Reset from an idle initiator | No error, 9 to 14 ms |
| Reset from an initiator with commands in flight | The target deadlocked in `core_tmr_lun_reset`, in both runs |
| The same, with that initiator's I/O quiesced first (chosen) | No deadlock; 1 reset in 40 failed with EIO in each of two runs, so it is retried |
| Quiesced, two fencers at once | As above, and in one of two runs I/O stalled for the 30 s command timeout, and had stalled again when the run was stopped |

The test of 50 fences by two initiators at once had such a stall in one of three runs. So only one node
fences in the normal case: the others wait, with jitter, until it should have recorded the fence. Reads by other processes on the fencer's host
are not quiesced.

Other findings:

- `tcm_loop` was the first test transport. PREEMPT AND ABORT deadlocks it, because the command flushes the
  work item that is executing it. The tests use iSCSI on the guest's loopback interface.
- The kernel does not retry a reservation command after a unit attention, so the first command after any
  reset failed with status 2. It is now repeated.
- The first plan unregistered the key on unmount. With an all-registrants reservation, the last survivor's
  unmount would end the reservation and let a paused victim write. Keys are never unregistered.
- Reading the keys needs a very new kernel or transport-specific commands. A RESERVE after the preemption
  confirms instead: it succeeds only if the fencer's own key is valid, so a conflict on the preemption must
  have meant that the victim's key was gone.
- Nested KVM hung at boot on the test machine. Software emulation runs the suite in about 90 s.

## NVMe

The first run against Linux's NVMe target (7.3, NVMe over TCP, in QEMU) failed 7 of 8 tests: no second host could
attach. The specification makes every registrant a holder of an all-registrants reservation, but `nvmet_pr_acquire`
knows one holder and answers all others with a conflict. The same command was the fencer's proof that its own key is valid.

| Option | Outcome |
|---|---|
| Read the reservation with a pass-through Reservation Report | Not built: two report formats and a second ioctl interface |
| After a conflict, replace the own key with itself | Chosen. It succeeds only if the key is registered, and then the conflict proves that a reservation exists |

The second option does not notice another program's exclusive reservation at attach time; writes then fail. It is
limited to NVMe so that SCSI keeps that error. The target holds `pr_sem` until a preempted host's requests have
ended, so a second fencer that finds the key gone also waits. Nothing obliges a hardware array to do so.

## A late "off"

After 48 nodes restarted at once, 16 had one EIO. A restarted node records its predecessor's departure without the
agent, and attaches, while another node's "off" for that predecessor is still running.

| Option | Outcome |
|---|---|
| Ask the agent for the status some seconds after attaching | Rejected on paper: any delay is a guess, and writes in between fail |
| Switch on again after a failed write if the lease is alive | Rejected on paper: the "on" can overtake a real fence |
| A leased key for each running fence, written only while the member exists; a successor waits for it | Chosen. With simulated fences of 1 to 19 s, the successor ended up off from 3 s on before, and never after |

With 15 of 16 mounts killed and restarted on one VM, and an agent whose "off" takes 3 s, 15 and 11 ended up off in two
runs before, and none in two runs after. On 48 machines, none had an EIO.

## NBD agent

| Option | Outcome |
|---|---|
| Kill the node's `nbdkit` | Rejected on paper: `nbdfuse` does not reconnect, so the node could not rejoin on the same mount |
| nbdkit's pause filter alone | Rejected on paper: it holds requests, and they would land on resume |
| The error filter to reject writes, then pause and resume to drain | Chosen. With a write delayed by 2 s inside nbdkit, the test fails without the drain |

Two delayed messages needed care. An `on` from a timed-out agent can arrive after a later `off`, so `on`
quotes a generation number. A dead client's connection can deliver writes after its successor is switched
on, so a new connection kills and reaps the previous `nbdkit` first.

## The barrier and AIO on Btrfs

The barrier was designed for `pwrite`, which holds the inode lock until it completes. Disk writes later
moved to Linux AIO, which drops the lock at submission. ext4 and XFS still drain, because their
`fallocate` calls `inode_dio_wait`. Btrfs waits only for the ordered extents in the range that it is
given, block 0. The test missed that twice over: its late write went to block 0, and Btrfs refuses
`RWF_NOWAIT` for a copy-on-write file, so the write fell back to `pwrite`. With `nodatacow` and a write at
1 MiB, the fence returned while the write was in flight. The file fence now uses AIO writes only on ext4
and XFS. Passing the whole file to `fallocate` was not tried, because it would allocate a sparse disk file.
