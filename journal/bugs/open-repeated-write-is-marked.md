# A complete output is marked after a shell has repeated a write that the reserve refused (open)

- **Found by** an independent test of the fixes for full volumes. It is a cost of b6d530d; see [that bug](user-enospc-leaves-no-mark.md).
- **Symptom.** A user other than root runs `exec 3>out; until echo record >&3; do sleep 1; done`, and space is freed meanwhile. The file is complete, but `rename` and `link` give `EIO`.
  So do `{ until /bin/echo record; do sleep 1; done; } > out`, and a partial output that is resumed with `>>`.
- **Cause.** `markRefusedOutput` marks at any FLUSH of the writer, including that of a duplicate or an inherited descriptor.
- **Why it stays.** The node cannot tell this from `{ A; B; } > out`, where the output of A is missing and the mark is correct. Without the mark, `mv` would publish that partial file, which is worse.
- **Test.** `TestWriteThatIsRepeatedAfterAFlushLeavesNoMark` is expected to fail.
