# The docs promised too much about an interrupted restore

- **Found by** the independent test of the stripe layout check, as a lead.
- **Symptom.** A `store restore` that is killed while it verifies the backup leaves an empty directory. docs/store.md said that a replica refuses it.
- **Cause.** The marker is the staging directory, which is created after the verification.
- **Fix.** The docs describe both states. No marker can cover a kill before the first write, so the code is unchanged and there is no new test.
