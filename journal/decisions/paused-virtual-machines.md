Status: built, and tested under software emulation. The path for KVM's PTP clock has run only against a fake clock.

# A pause that stops the boot clock

## Problem

Every cache is valid until a time on `CLOCK_BOOTTIME`. In a QEMU guest, `stop` and `cont` 8 s apart advanced that clock by 30 ms. Other nodes fence a
node in that time and change its files. After the resume it still has up to 2 s of validity, until a heartbeat reports the fence, which takes up to
400 ms if it has a quorum.

| What trusts the clock | For how long after the resume |
|---|---|
| Data, attributes and names under a lock | Until that heartbeat, 2 s at most |
| A time lease | The same; a pause of 2.3 s is enough, without a fence |
| A read lease | 50 ms, after a pause of any length |
| The store's leader, for linearizable reads and heartbeats | 250 ms |

Commits and disk writes do not depend on a clock. In the guest test, without the change, a node whose store was stopped returned a file's data
8 s after its last heartbeat.

## Which clocks advance

| Clock | QEMU, emulated (measured) | QEMU with KVM (from the source) |
|---|---|---|
| `CLOCK_BOOTTIME` | No | On `kvm-clock`, no: `kvmclock_vm_state_change` saves it at the stop and restores it with `KVM_SET_CLOCK`. On `tsc`, which `kvmclock_init` prefers only if the TSC is invariant, it follows the next row |
| TSC | Not measured apart; it is the guest's clock source | That function reads it at the stop, and does not write it back. A saved and restored machine gets its old value |
| RTC | Yes, by 8 s | The same device. It stops with `-rtc clock=vm` |
| `ptp_kvm` | Absent | Yes: `kvm_pv_clock_pairing` returns the host's wall clock, if the host's clock source is the TSC |
| `PVCLOCK_GUEST_STOPPED` | Absent | Set at the resume, but the kernel clears it and tells no process |

Nested KVM does not boot here ([stock-kernels.md](../stock-kernels.md)), so the last column is not measured. `SIGSTOP` of QEMU stops no clock.

## Options

| Option | Verdict |
|---|---|
| Add the lost time to `GetBootTime` | Unsafe. A fencer and a voter wait on the same clock, so a forward step of the host's wall clock would shorten their waits |
| Block for as long as the pause lasted | Wrong: each lease is then still late by that much |
| Read the TSC for each request | Not built. It is cheap, but cannot be tested here, misses a restore, and would report pauses all the time where the CPUs' counters differ |
| Compare the clocks in the background only | It narrows the window to its period, and a scheduler's message can be waiting at the resume |
| Confirm each cached answer with the store | That is a node without caches |
| **Compare before each request; after a difference, distrust the earlier leases** | Chosen, as package `vmpause` |

A node then holds every request for 2 s, after which its own clock has passed the end of each earlier lease. A leader needs a heartbeat that it sent after
the pause. No time is changed, so the second clock can only shorten validity. A forward step of the host's clock costs one such wait, a backward one nothing.

A read of the RTC is many port accesses, each an exit to the hypervisor. So it is repeated only after 100 times its own duration, and 20 ms at most.
An idle node reads it for the next request. The PTP clock is one hypercall, and is read for each request; that cost is not measured. A machine
without the CPU flag `hypervisor` reads no RTC.

## What remains

All of it is outside the assumption that the boot clock runs.

- With only an RTC: a pause of under 1 s, which can outlast a read lease or a leader's lease, and a busy node's requests in the first 20 ms.
- With neither clock, nothing in the machine differs from one that was not paused until a packet arrives, so no program can tell.
- The kernel answers loads from mappings without a request. The watchdog drops the pages about 0.3 s after the resume. Attributes have no timeout, and the use of a cached name starts with a request for its parent.
- etcd has its own clocks.

Tests: `TestPausedMachineAnswersNothingFromItsCaches` in a guest, and `TestOnlyAPauseOrAForwardStepIsReported`. No test has a deposed leader.
