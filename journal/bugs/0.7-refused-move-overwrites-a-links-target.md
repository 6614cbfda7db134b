# A refused `shutil.move` emptied the target of a symbolic link

- **Found by:** a model that tested 0.6.0 (pipelines 2).
- **How it showed:** the rename of a marked file onto the link `latest` failed. The copy that followed truncated the earlier result to which the link led.
- **Cause:** the check of that copy compared the opened inode with the target name's own, which is the link.
- **Fix:** if the target is a link, the thread's next open of the source, or of any other file for writing, repeats the check. The copies of Python and Perl open their source first, which also protects a file outside the volume.
- **Test:** `TestCopyAfterARefusedMoveKeepsTheTargetOfALink`.
- **Cost:** two lookups at the first open for reading after a failed rename.
- **Rejected:** refusing the source's open for every target. A program that inspects an update after the error must be able to read it.
