# B29: a clean stop discarded accepted writes

- **Found by** the independent test of deployment.
- **Symptom.** After SIGTERM beside a busy appender, the last records were missing, the file was marked, and the node exited with 0.
- **Cause.** Open descriptors were still served after the last publication.
- **Fix.** A stop first refuses changes and page fills with ENOTCONN, and waits for the running ones. One that outlasts 10 s fails too. Then it publishes. Any buffer that is discarded
  from the start of the stop makes the node exit with 1.
- **Tests.** `TestCleanStopPublishesEveryAcceptedWrite`, `TestStopFailsIfItCannotPublishDirtyPages`.
- **Cost.** Two atomic additions for each read or change.
