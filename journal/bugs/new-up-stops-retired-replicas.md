# A local cluster cannot start for the repetition of an interrupted `migrate`

- **Found by:** an independent test of the operator's tools.
- **How it showed:** `migrate` was killed between the retirement of the source and its last commit. After `down`, each `up` failed and stopped the replicas, which the repetition needs.
- **Cause:** a failed `up` kept the replicas only for `recover` and `snapshot restore`.
- **Fix:** it also keeps those of a retired store. The source cannot tell whether the migration is complete.
- **Test:** `TestUpKeepsTheReplicasOfARetiredStore`.
