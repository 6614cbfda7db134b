# A killed `store restore` could not be repeated

- **Found by** the independent test of the operator's tools.
- **Symptom.** The repetition failed with "not empty", and a replica that was started in the directory served an empty store.
- **Cause.** The staging directory had a random name, which neither command recognized.
- **Fix.** It has a fixed name. A restore replaces it, and a replica refuses to start beside it. The `restore-N` directory of an earlier release must still be removed by the operator.
- **Test.** `TestInterruptedRestoreIsRefusedAndRepeatable`.
