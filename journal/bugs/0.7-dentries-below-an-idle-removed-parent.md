# After a fence, directories that had left a removed parent kept their old paths

- **Found by:** CI on a starved host, in `TestPathsFollowRenamesOutOfAReplacedParentDuringAFence`.
- **How it showed:** a node was fenced while another ran `mv out work/new/previous; mv work/new out; rmdir work`. Its `getcwd` in both directories kept the old paths.
- **Cause:** the two moves depend on each other, so the node opens one dentry by its old names. It confirms `work` from its last record, which it evicts after 2 s without a use. A slow host only supplied those 2 s.
- **Wrong guess:** the 50 ms timeout of a move's lookup. This path has none.
- **Fix:** if a name cannot be confirmed, `openByOldNames` opens the dentry by its handle, as it does below a replaced one. Without the right to do so, the other directory first gets a substitute name.
- **Test:** `TestPathsFollowRenamesOutOfAnIdleRemovedParentDuringAFence`.
