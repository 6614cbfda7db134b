# `lost-writes --json` altered names that are not UTF-8

- **Found by:** a model tester of the operator's tools.
- **How it showed:** a Latin-1 name was reported with U+FFFD, as a path that does not exist.
- **Cause:** `encoding/json` replaces invalid bytes in strings.
- **Fix:** such a file also has `paths_base64`.
- **Test:** `TestJSONOfIncompleteFilesKeepsNamesThatAreNotUTF8`.
- **Cost:** none.
- **Rejected or left open:** escapes in `paths` would change valid names with a backslash. The JSON of `fsck`, `locks` and `info` still replaces such bytes, and has the inode number beside the path.
