# A full volume kills SQLite in WAL mode with SIGBUS (open)

- **Found by** an independent test of SQLite with three writers on two nodes, while another program filled and emptied the volume.
- **Symptom.** 8 to 33 processes died of SIGBUS in each of 6 runs, instead of getting `SQLITE_FULL`. No committed row was lost. 0.4.0 also had SIGBUS, and a corrupt database.
- **Cause.** The writeback of the mapped index fails with ENOSPC, or follows lost writes to the log. That fails the index's writable handles on the node, and with them each later page fault.
- **Attempt.** With fills allowed through a handle that ENOSPC has failed, 3 of 3 runs had no SIGBUS and lost no row. It was not kept. The fill returns a page without the process's
  lost stores, and no error tells it so. Its further stores would be published through another connection's intact handle, which would also remove the index's mark.
  The signal is the only report that reaches a program in the middle of its stores. A fix has to keep the stores from being lost, by reserving a second copy of each writable page at its fill.
- **Test.** `TestMappingIsReadableAfterAWritebackOnAFullVolume` is expected to fail.
- **Since 0.6.0:** [this decision](../decisions/retained-writes.md) replaces what is open above.
