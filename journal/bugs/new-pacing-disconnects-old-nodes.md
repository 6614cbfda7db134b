# A pacing leader disconnected nodes of 0.4.0

- **Found by** an independent review of changed tests, which noticed that the case for unknown frame flags was gone. It was never in a release.
- **Symptom.** After the replicas' upgrade, with `--max-txn-rate 30`, a 0.4.0 node's heartbeats failed and its 16 writers hung for the whole 40 s of the run.
- **Cause.** The send interval took the unused flag bits of each response. A 0.4.0 client ends its connection at those bits, and retries.
- **Fix.** A request asks for the interval with the highest bit of its argument, which old servers ignore.
- **Test.** `TestResponseToAnOlderClientHasNoUnknownFlag`. The run with the 0.4.0 program passes.
