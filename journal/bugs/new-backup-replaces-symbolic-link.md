# `store backup` replaced a symbolic link, and left its target stale

- **Found by** the independent test of the operator's tools.
- **Symptom.** The command exited with 0. The new backup took the link's name, and the target kept the old one.
- **Cause.** The partial file was renamed onto the unresolved path.
- **Fix.** `symlink.ResolveOutputPath` follows the links first. It refuses a link of another user than the caller or root, who could otherwise have root replace any file.
  It also refuses a target that is no regular file, such as `/dev/null`. Links to directories within a path are followed without that check, as before.
- **Test.** `TestBackupFollowsOnlyTheCallersSymbolicLink`, `TestResolveOutputPath`.
- **Same mistake.** `certs --force` replaced links to a certificate or key. Test: `TestCertsReplacesTheTargetsOfSymbolicLinks`. The other renames replace only internal files of a data or cluster directory.
