# A truncation by another node removed the protection of an idle job

- **Found by** a model tester.
- **Symptom:** the node of the job was fenced 6 s later. Its writes failed, and `mv` delivered 0 bytes.
- **Cause:** the truncation removes the entries of other nodes, and an idle writer never read the record again.
- **Fix:** the truncating node [tells them](../decisions/who-finishes-a-file.md#remote-truncation).
- **Test:** `TestWriteThatFailsAfterARemoteTruncationMarksTheFile`.
- **Cost:** one commit for such a truncation, and one on the node of each writer.
