# A read-only mapping kept a closed output unfinished

- **Found by:** a tester (a model); E302.
- **Cause:** a mapping delays the RELEASE, and each fill through an `O_RDWR` handle counted as writable.
- **Fix:** the last close after a fill, and each later fill by another thread, read the mappings of the filler. If it maps the file and cannot store to it, its pages do not continue the output. Each doubt counts as writable.
- **Test:** `TestCrashKeepsAClosedOutputWithAReadOnlyMapping`, `TestCrashKeepsAClosedOutputThatIsLoadedAfterItsClose`.
- **Remains:** pages that are loaded after the close leave the mark of an update, which fails only a rename (E105). An `mprotect` and a store send no request.
