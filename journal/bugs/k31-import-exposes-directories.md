# K31: an import exposed private directories

- **Found by** a review of the documents, and reproduced by the independent test of the operator's commands.
- **Symptom.** Any user could read private files until `finish`, and the list of directories afterwards too.
- **Cause.** Directories were created with the umask, and got their modes last.
- **Fix.** The target and the lists have mode 0700, and `finish` sets the mode of the target in a last step.
- **Test.** `TestImportScriptKeepsUsersOutUntilDirectoriesHaveTheirModes`.
