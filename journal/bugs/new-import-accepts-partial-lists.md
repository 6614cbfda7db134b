# An import succeeded with a part of the tree

- **Found by** an independent test of the operator's tools.
- **Symptom.** After an interrupted `import-tree list`, `copy` and `finish` exited with 0 for 500 of 6,000 files.
- **Cause.** Nothing recorded the end of `list`. `copy` also took each failed rename of a list for another job's success.
- **Fix.** `list` removes a marker last, and the other steps refuse that marker. A failed rename is an error while the list is still pending.
- **Test.** `TestImportRefusesTheListsOfAFailedListing`.
