# K38: a node that was killed with its watchdog could not be fenced

- **Found by** a review of the documents, and reproduced by the independent test of the known bugs.
- **Symptom.** The file fence failed for good, and other nodes' writes to the victim's files blocked.
- **Cause.** A thread stayed in an invalidation of pages and kept the descriptors open, but `/proc/PID/fd` is empty once the main thread has exited.
- **Fix.** The fencer looks for the write buffers through every thread.
- **Tests.** `TestFileFenceReachesProcessWithoutMainThread`, and the first half of `TestKnownBugNodeKilledWithItsWatchdogIsFencedButHangs`.
- **Still open.** The victim's own mount hangs until `umount -f`, because no process is left to abort its connection. The second test expects that.
