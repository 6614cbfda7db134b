# B55: an open FIFO gave ESTALE after its unlink

- **Found by:** the independent tests of names and of programs.
- **How it showed:** `fstat` and `cat` failed a few seconds after `rm`.
- **Cause:** the kernel sends no OPEN for a FIFO, a device or `O_PATH`, so nothing pins the inode.
- **Fix:** the GETATTR of a reclaimed inode other than a regular file or directory is answered from the kernel's own copy, with no links.
- **Tests:** `TestDescriptorWithoutAnOpenSurvivesAnUnlink`.
- **Open:** an `O_PATH` descriptor of a regular file still gives ESTALE, in the same test. The kernel's size can predate another node's `close`, so that reply could be wrong.
- **Failed attempt:** the same reply for regular files. `fstat` then returned the size 1 for a file that another node had closed with 5 bytes.
