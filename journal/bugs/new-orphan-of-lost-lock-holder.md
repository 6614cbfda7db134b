# An orphaned descendant of a lost lock's holder still writes

- **Found by:** independent test of the fix of [B8](b8-changes-after-lost-lock.md). 0.4.0 has it too.
- **How it showed:** a shell held a `flock` across its node's fence, and then started `( writer & )`. The writer overwrote the next holder's data.
- **Cause:** the node followed parent ids, and an orphan gets a new parent.
- **Fix:** each process that closes the lost descriptor, also by its exit, makes holders of its descendants that have the file open. That is exact.
  For an orphan without the descriptor the node cannot know, so it refuses the change unless session, cgroup or start time exclude the descent.
  A walk through the ancestors is repeated if one of them has exited meanwhile.
  The caller's own cgroup counts too: an independent test found that a daemon escaped the first version while its session leader was a zombie, which shows no version 1 cgroup.
- **Tests:** `TestOrphanOfALockHolderChangesNothing` and `TestOrphanOfALockHolderOfAKilledNodeChangesNothing` failed before. `TestMayDescend` has the rules.
- **Cost:** until the holder closes the file, unrelated younger orphans in its cgroup get `EIO` too, and each close of the lost descriptor lists the closer's descendants.
  The first version scanned all processes for that, and an independent test measured 11.5 s in place of 0.7 for 40 commands (`TestListDescendantsReadsOnlyTheSubtree`).

## What remains

`/proc` does not show which processes are subreapers. Their orphans look like their own children if they lead a session or share the subreaper's, and
`TestOrphanedSessionLeaderUnderASubreaperChangesNothing` shows that. An orphan that was moved to another cgroup is missed too.

| Option | Verdict |
|---|---|
| Take each ancestor of the holder for a subreaper | Every later job of the same shell or scheduler would fail |
| Follow forks with the kernel's process connector | It works only in the host's namespaces, drops events under load, and ends with the node's process |
