# A detached node reloaded the old program

- **Found by** a model tester.
- **Symptom.** After `mount --detach` through a symbolic link, and a change of that link, `reload` succeeded and ran the old release.
- **Cause.** `runDetached` passed the resolved `os.Executable()` as `argv[0]`, from which a node takes the program of its reloads.
- **Fix.** It passes the path by which it was started, if that leads to the running program.
- **Test.** `TestDetachedNodeReloadsThroughAChangedLink`.
- **Cost.** None.
