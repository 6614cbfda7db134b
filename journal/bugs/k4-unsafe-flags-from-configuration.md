# K4: unsafe flags were accepted from YAML and the environment

- **Found by** a review of the documents, and reproduced by the independent test of the known bugs.
- **Symptom.** `trust-data` and `fence-skip-reset` could be set for good, although flags that can destroy data were promised to work only on the command line.
- **Cause.** They were missing from `commandLineOnlyFlags`, and the runbook relied on the variable.
- **Fix.** Both are in that list. The packaged unit makes a flag of the variable in `/run/leasefs-store.env`, so the runbook's command still works. That unit was not run under systemd.
- **Test.** `TestUnsafeFlagsNeedTheCommandLine`. `TestRunbookProceduresInSequence` passes the flag as the unit does.
