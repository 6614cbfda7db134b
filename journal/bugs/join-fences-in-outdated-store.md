# A join fences members of an outdated copy of the store

- **Found by:** reading the code, during the independent test of recovery beside a second store.
- **How it showed:** in a simulation only. A node that joined the old store after a `recover` fenced the dead member with its name, or all dead members of an older format, and was then refused.
  A fence agent would switch off the running node of that name.
- **Cause:** `Join` compared the store with the disk only after its attach, because an agent may deny reads until then.
- **Fix:** `fencePredecessor` makes that comparison before each fence, and fails if it cannot read the disk within 15 s. A first join has just read the superblock.
  A rejoin has recorded the end of its own incarnation, so it normally fences nobody.
- **Cost:** three disk reads for each predecessor. A rejoin that has a predecessor and no access to the disk waits until another node has fenced that member, or needs a restart.
- **Unchanged:** a join without a predecessor attaches before the comparison. `leasefs fence` and a running member's fences make none.
- **Test:** `TestJoinFencesAPredecessorOnlyInTheCurrentStoreCopy`.
