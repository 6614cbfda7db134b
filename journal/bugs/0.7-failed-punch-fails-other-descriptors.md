# A failed hole punch marked another program's output

- **Found by:** a tester (a model); E305.
- **Cause:** `discardBuffer` had its own list of the errors that precede a commit, which lacked an unavailable disk.
- **Fix:** it uses `retention.Classify`.
- **Test:** `TestFailedHolePunchFailsNoOtherDescriptor`.
