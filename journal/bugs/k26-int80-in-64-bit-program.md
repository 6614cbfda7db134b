# K26: a 64-bit program's `int 0x80` is decoded as another call

- **Found by:** review of the code.
- **How it showed:** such a `pwritev2` with `RWF_APPEND` overwrote another node's append.
- **Cause:** `/proc/TID/syscall` does not name the ABI, and the node took any call that it did not know for a write without flags.
- **Fix:** only the write calls describe a WRITE. Any other counts as unknown, as in [K10](k10-append-flag-of-unknown-call.md). No i386 write has the number of an x86-64 one.
- **Test:** `TestAppendFlagOfInt80InA64BitProgram`.
- **Open:** other calls through `int 0x80` are still decoded by their x86-64 numbers. No wrong result of that is known. Reading the instruction was rejected: it could fault on this mount in every request.
