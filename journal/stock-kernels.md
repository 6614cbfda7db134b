Status: current, except that older kernels are [no longer refused](decisions/old-kernels.md).

# Stock kernels

0.3.0 was tested on one build of Linux 7.3. On Debian's 6.1 a node mounted, but could not replace its dead mount after a crash.

## The check at mount

| Option | Outcome |
|---|---|
| Compare the kernel's version, or the FUSE minor version | Rejected on paper: distributions backport single features |
| Read the flags of INIT from a second, detached mount | Rejected on paper: only root can create one |
| Read INIT before serving, and call `move_mount` with `MOVE_MOUNT_BENEATH` and no descriptors | Chosen. A refusal leaves no mount. `fusermount3` does not need that flag, so only root checks it |

## The guest

The guest mounts the host's root over 9p, under an overlay. An initramfs with copied programs would have needed every tool that
the suites run, with its libraries.

Measured with QEMU 7.2 on a 32-core virtual machine at a load average of 60 to 220:

| Accelerator | Outcome |
|---|---|
| Nested KVM | "KVM internal error" before the kernel's first message, after which QEMU hangs. So it is never selected automatically |
| Emulation with a thread for each CPU | Boots in 13 s, and creates a small file in 70 ms. Leases expired in at least two tests. One boot ended in an `int3` trap in patched kernel code, so the other CPUs now start after the boot |
| The same with `-cpu Westmere` and `init_on_alloc=0` | 68 ms for a file: no gain |
| Emulation with `-icount shift=0` | Chosen for CI. Two short tests took 80 s with the boot, but 2.4 s on the guest's clock, so timeouts no longer depend on the speed of emulation |

## What 6.12 showed

- `sendfile` bypasses the page cache of a direct I/O file. Two tests that used it to lock a page now use a mapping.
- `TestAsynchronousAppendsStayWhole` failed under plain emulation. It passed with `optionalPieceTimeout` raised from 0.5 to 5 s, and
  unchanged with `-icount`. So a slow machine suffices to reach the documented limit of appends whose length the node cannot see.

## The suites after ATOMIC_O_TRUNC was dropped

Each test of `posix`, `fieldcases` and `promises` ran in its own guest of 6.12.124 with `-icount`. 95 of 97 passed: 41 with the changes of
[late-subscriptions.md](late-subscriptions.md#release-by-the-read-horizon), and the others at e4d441f. None failed an assertion.
`TestCopyGoSourceTree` was stopped after 900 s of host time, and `TestModeChangesBesideOtherCalls` after 700 s. Whether they were slow or blocked was not determined.

## A panic in the guest's slab allocator

One guest of about a hundred, on Linux 6.12 under QEMU 7.2 with `icount`, panicked at a list check in `__put_partials`, called from an RCU callback. Its saved `EFLAGS` was `a2500466`, with reserved bits that
no processor sets, which points at the emulator. The allocator branches on the flags of `cmpxchg16b`, so the guest's CPU no longer offers that instruction. This is a guess: the panic was not reproduced,
and a kernel bug that the test triggers is not excluded.
