# A quota still cut an append

- **Found by** `TestExtendedCallsUnderRandomFaults`, in 4 of its first 20 runs.
- **Symptom.** A `writev` of 7,616 bytes from 952 buffers returned 2,048 just after `quota set`, and other nodes' records followed that part.
- **Cause.** The first piece admitted the whole call, but each later piece was admitted again, against the limit of its own time.
- **Fix.** No limit refuses a later piece of an append of known length.
- **Cost.** An append in progress can pass a new limit by its length.
- **Remains.** The calls of io_uring and hidden callers have no known length, and successive ones look like one. Exempting their pieces would lift the limit.
- **Test.** `TestLimitThatIsSetDuringAnAppendDoesNotCutIt`.
