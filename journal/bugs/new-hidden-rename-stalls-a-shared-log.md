# A hidden rename of a shared log stalled all its users for 20 s

- **Found by:** independent test of clients. Also in e4d441f.
- **Symptom:** with nodes in their own PID namespace, the rotation of a log that several nodes append to stalled in 6 of 6 runs. Nothing was lost.
- **Cause:** a node keeps its lock after an append of unknown length, until a probe gets the kernel's inode lock. The rename held that, and waited for another node's appends, which waited for the node's lock.
- **Fix:** once a rename or unlink has resolved the file, such an append delays a release only while its pieces keep arriving.
- **Rejected:** taking the request as proof of the append's end. The kernel's source can differ from the resolved file, and the rest of an append could then follow another node's data.
- **Test:** `TestChangesOfABusyLogDoNotStall`: 2 of 2 runs failed before.
