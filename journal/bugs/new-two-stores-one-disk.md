# A node that `recover` has fenced rejoins the old store

- **Found by** an independent test of the operator's tools.
- **Symptom.** A backup was restored to new replicas while the old ones ran, or before they started again. A fenced node rejoined them, and overwrote
  78 to 96% of the files that a node of the new store had closed. 0.4.0 has it too.
- **Cause.** `recover` wrote nothing to the disk. A fenced node still commits a generation each second, so the old store was never behind the stamp.
- **Fix.** `SupersedeStoreCopies`, in `recover` and `snapshot restore`, writes a stamp that is 2^32 ahead, and then reads the member slots again. If a node has
  joined meanwhile, the command starts over and fences it. A node writes its slot, checks the stamp again, and only then writes data, so one of the two sees the other.
  The store gets the new generation last, so a repeated run finds the same slots. `migrate` fences nobody, retires its source, and refuses a superseded one.
- **Cost.** A recovery needs write access, and attaches under `--node-name` if the disk rejects its write. One that is killed after the stamp must be repeated, also on an intact store.
  A node whose slot the disk has refused fails its data writes until the slot is written.
- **Still open.** A running node of 0.3 reads nothing from the disk when it rejoins, and undoes its own fence, so no record can stop it. Nodes of 0.4.0 obey the stamp,
  but have no slot and no second check, so a rejoin just before the stamp can go unnoticed. K6 is unchanged: no `recover` runs there.
- **Tests.** `TestRecoverySupersedesTheOriginalStore`, `test/fencing/nbd_store_copies_test.go` and `internal/membership/store_copies_test.go`.
  The original script damaged no file in 6 runs, after 12 of 12 runs with damage.
