# B35: grow and recover passed the limits of the format

- **Found by** the independent test of snapshots, backup and repair.
- **Symptom.** `grow` to 5 EiB stored a record that no command could decode. 1,024 runs of `recover` used up the incarnation ids.
- **Cause.** Neither checked its result, and `recover` always skipped 65,536 ids.
- **Fix.** `grow` and `format` check the geometry first. `recover` skips 65,536 ids only if the store has lost commits or has format 1, otherwise 512, and refuses to pass the limit.
- **Test.** `TestGrowRefusesASizeBeyondTheBlockNumbers`, `TestRecoverKeepsIncarnationIDsAvailable`.
