# The copy after a refused rename published a file that had lost writes

- **Found by:** an independent test of pipelines in plain use.
- **How it showed:** a step exited with 0 after a fence had discarded half of its output. Python's `shutil.move` and Perl's `File::Copy::move` then succeeded,
  other nodes read the half under the final name, and the mark was deleted with the source. 0.4.0 has it too.
- **Cause:** both libraries copy and unlink after any error of `rename`, and only `rename` and `link` checked the mark.
- **Fix:** the node remembers each thread's failed rename or link. If the next file or directory that the thread creates or opens for writing is that target, the call
  checks the source again and fails with `EIO`, before it creates or truncates anything. It fails once. Reads, removals, writes to the source, and copies to another
  name or by another thread are unaffected, and with them salvage and recovery.
- **Rejected:** failing the thread's opens of the source. That also fails its cleanup and recovery, and `copytree` leaves a partial directory under the final name.
- **Limits:** any other copy of a marked file still succeeds, including a move to another file system, through a temporary name, or onto a symbolic link.
  Callers outside the node's PID namespace share one entry, which the next failed move replaces.
- **Test:** `TestCopyAfterARefusedMoveFails`.
