# K33: the NBD server has no authentication (open)

- **Found by** a review of the documents.
- **Symptom.** Whoever reaches an export's port can read the disk, and write it while that name is on and not connected. The fence secret travels in clear text.
- **Not fixed.** It needs TLS in the server, the client and the agent, which is a new feature.
- **Test.** `TestKnownBugNBDServerAdmitsClientWithoutSecret`, expected to fail.
