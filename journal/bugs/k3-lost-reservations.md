# K3: a target that loses its reservations (partly fixed)

- **Found by** a review of the documents.
- **Symptom.** After a restart of Linux's NVMe target, or a clear, the disk accepted every host's writes. No write failed, so no node noticed, and a fenced, paused node could write until the next attach.
- **Fix.** Each member reads the keys every second. If there are none, it ends its disk access and rejoins, which reserves the disk again.
- **Test.** `TestLostReservationEndsAccessAndIsRestored`, against a fake SCSI disk. Nothing of this ran on a real target.
- **Cost.** One report and one write a second on each node. All nodes lose their unpublished writes at such a loss.
- **Still open.** A fenced node that resumes before the rejoin can write, because only the disk can reject a write that is about to be sent. A release that keeps the keys is not noticed.
  That write [damages no file](../decisions/retention-after-a-fence.md).
