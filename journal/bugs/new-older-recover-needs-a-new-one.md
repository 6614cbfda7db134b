# After a recovery by an older build, a mount needs another recovery

- **Found by:** independent test of the fix of concurrent recoveries, which caused it.
- **How it showed:** after a `recover` with this build, 2b41d12 or 0.4.0 ran `recover` or `snapshot restore`. This build then refused to mount, in 4 of 4 runs.
- **Cause:** the older builds leave the previous recovery ID in block 3, which is also what a concurrent recovery of another copy would leave.
- **Outcome:** deliberate, because it takes a downgrade, and the two cases cannot be told apart. The error names `recover`, after which all files were intact.
