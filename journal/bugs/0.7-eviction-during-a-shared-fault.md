# A fault that all nodes share evicted a lock holder (L302, L305)

**Found by** the testers of 0.6.0's store and devices.

**Symptom.** While the store answered reads but committed nothing for 45 s, or a thin pool was full for 200 s, a waiter ended the lease of a healthy holder. Its buffers were lost, and its lock holders killed.
A full etcd had the same effect, because it accepts the deletion of an alive key.

**Cause.** The deadline of a recall counted the time between the waiter's reads, and the waiter probed the disk with a block that is always provisioned.

**Fix.** The deadline counts at most 2 s for each of the waiter's own commits. The holder extends its recalls without a limit while the disk refuses its data with `ENOSPC`, `EIO` or `EREMOTEIO`, and accepts its probe.
A holder that cannot reach the disk, or one server of it, is still evicted after the grace.

A probe of a newly allocated block by the waiter was rejected on paper: a free block can be provisioned, as after any deletion.
The first version relied on the periodic commits of the read horizon, so a member without one never evicted anybody. An idle waiter now commits an empty operation.

**Tests.** `internal/vfs/shared_fault_test.go`.
