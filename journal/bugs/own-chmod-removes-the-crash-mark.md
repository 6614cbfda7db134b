# A writer's own `chmod` removed the crash mark of its unsynced output

- **Found by:** independent test of lost-write marks. 0.4.0 has it too.
- **How it showed:** a process wrote, called `chmod` and kept its descriptor. After a crash of its node, the file had no mark, and `rename` succeeded.
- **Cause:** `tryBufferChange` expected a `close` to follow, and released the exclusive lock with its publication. Only that lock stands for unsynced output.
- **Fix:** the publication keeps the lock.
- **Test:** `TestDeathMarksOnlyAFileWhoseLastWriteIsUnsynced`, case "writer's chmod".
- **Cost:** a file whose writer changes its mode or owner just before `close`, as archivers do, takes two more commits, of which `close` waits for one. The lock then ends just after `close` has returned, as it does after an `fsync`.
