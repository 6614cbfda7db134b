# A change overtakes another node's earlier append

- **Found by:** two model testers: a checker of recorded histories, and a review of its siblings.
- **How it showed:** without a fault, node 1 appended `RECORD` at position 10, and node 0 then wrote at offset 10. The file was `head`, six zeros and `tailRECORD`. `fallocate` put zeros before the append, a hole punch missed it, and a later modification time, setuid bit or capability was lost.
- **Cause:** a shared append is buffered without a lock, and gets its position at its publication. Only truncations, renames and links waited for such buffers.
- **Fix:** every change beyond the end of the file takes its lock through `LockAfterEarlierAppends`, and every change of attributes that an append would undo runs through `runAfterEarlierAppends`. An overwrite inside the file commutes with appends, and does not wait.
- **Rejected:** one wait at the end of shared append mode, as first proposed. The appender keeps buffering on its remembered record, so the second of two rounds still fails. And a wait for every appender key would cost each write up to 1 s beside an idle log, because the key also stands for an unfinished handle.
- **Protocol:** an appender key is now active (empty, as in 0.6.0) or passive (`p`). An append returns before its publication only under an active key, and a key becomes active only in shared append mode. A holder of the lock that has once found no active key therefore never reads them again. A node of 0.6.0 counts as active, but can still start to buffer under another node's lock, and does not wait itself.
- **Test:** `TestChangesFollowAnotherNodesBufferedAppend`. Six older tests used this bug to get buffered appends beside a closed gate. They now close it with `touch`, or start to buffer earlier, and assert the same.
- **Cost:** one read for the first extending write under each lock of an existing file. Up to 1 s for each such write while another node is appending. One commit for an append after a second without any. An append that finds shared append mode ended waits for the lock.
