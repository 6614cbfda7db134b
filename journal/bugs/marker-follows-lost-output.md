# `PROGRAM > out && touch done` creates the marker over lost output (open)

- **Found by** an independent test of pipeline idioms.
- **Symptom.** The job's node was paused for 11 s between the last write and the exit. 17 of 18 jobs exited with 0 and created the marker, and another node read
  0 or 100,000 of 200,000 bytes. The file is marked, so `mv` and `sync out` give `EIO`. 0.4.0 has it too.
- **Cause.** The fence discards the buffer. The only later call is the FLUSH of the exit or of the shell's `dup2`, whose result the kernel discards. A marker has no
  relation to the file that the node could check: it can be any name, a file elsewhere, or the exit status itself.
- **Tried.**
  - Publishing each write before it returns is exact: in a prototype, all 8 jobs of the script were complete. But 2,000 writes of 4 KiB took 3.2 to 3.4 s instead of 0.2 s, and each
    write becomes a store transaction, which breaks the promises on the peak load and on hot logs. The node cannot limit it to the affected programs, because
    it learns only at the exit that a program does not check `close`. `O_DSYNC` gives this behavior for one file.
  - Killing the closer has no effect on an exit. A process that got `SIGKILL` while its FLUSH was blocked had the status 0, and its file was empty.
- **Rejected without a prototype.**
  - Failing reads of a marked file breaks the promise that they succeed.
  - Refusing the changes of the closer's parent has no end, because the parent holds no descriptor. It would bar a login shell or a workflow manager, and still miss a marker elsewhere.
  - Refusing creates in the file's directory stops a database's recovery, and misses the same markers.
  - Publishing the buffer after the rejoin cannot cover a crash, nor chunks that were already written to areas that the fence has freed.
- **Why no fix keeps the promises.** The marker's creation can fail only if the node refuses a call that it cannot relate to the file. The promises name the calls that a mark fails: `rename`, `link`, an exchange and
  `fsync`. They require that reads and new writes of that file succeed, and the idiom makes none of the failing calls. After a crash, the marker can also be created on another node or file system.
- **Test.** `TestMarkerIsNotCreatedAfterOutputIsLostInAFence` is an expected failure. It also checks that `sync out` prevents the marker.
