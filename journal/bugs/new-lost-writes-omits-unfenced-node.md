# `lost-writes` omits the files of a dead node that is not yet fenced

- **Found by** an independent test of the operator's tools, as a lead.
- **Symptom.** Right after a crash, and indefinitely after that of the last node, the list was empty and the exit status 0.
- **Cause.** A writer counted as alive while it had a member record.
- **Fix.** `WaitForFences` waits until each member has renewed its lease since the start of the command, or is fenced. After 15 s, or once no member is alive,
  the command prints the list, names the nodes, and exits with 1.
- **Cost.** About 1 s for each run on a mounted volume.
- **Tests.** `TestLostWritesWaitsForTheFenceOfADeadNode`, `TestLostWritesFailsIfNoNodeFencesADeadNode`.
