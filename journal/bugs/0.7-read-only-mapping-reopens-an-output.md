# A read-only mapping keeps a closed output unfinished

Open (E302). A fix was tried and undone.

- **Found by:** a tester (a model).
- **Cause:** a mapping delays the RELEASE, and each fill through an `O_RDWR` handle counts as writable.
- **Attempt (5cad2486):** the last close and later fills read the mappings of the closer and the filler. If those allowed no store, the pages did not continue the output.
- **Why it failed:** a second tester (a model) got two partial files. A forked worker had the writable mapping while the parent loaded and closed, which left no mark. And an `mprotect` made the mapping writable without a request.
- **Verdict:** no server can exclude the second for a shared mapping, so the error is the safe side. For a private one it needs the mappings of every descendant, which was not tried.
- **Tests:** `TestCrashKeepsAClosedOutputWithAReadOnlyMapping` is the expected failure, and `TestCrashMarksAClosedOutputWhoseMappingBecomesWritable` its twin.
