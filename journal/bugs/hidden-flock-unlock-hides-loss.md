# A hidden caller's flock unlock succeeded after its own write was lost

- **Found by:** an independent test of unlocks and unmounts. It came with a654588, and is in no release.
- **How it showed:** a process outside the node's PID namespace took a `flock` or OFD lock, wrote another file, and unlocked while the disk failed. The unlock returned 0, and the file was empty.
- **Cause:** such a caller has the process id 0, which `takeUnlockFailure` matched with no lock.
- **Fix:** a writer with the id 0 matches every `flock` or OFD lock with the PID 0. One unlock of each lock owner fails, so that an unrelated holder cannot consume the writer's error.
- **Cost:** until the writer closes the file or gets the error from a call on it, an unrelated hidden holder gets one false error for each open file description.
- **Limits:** by reading, a description that is opened after the loss gets no error if the kernel gives it the owner id of a closed one that has had it.
- **Test:** `TestFlockUnlockReportsTheLossOfAHiddenCaller`.
