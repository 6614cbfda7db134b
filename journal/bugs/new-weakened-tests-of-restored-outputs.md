# The tests of restored outputs missed the end of an idle lock

- **Found by:** independent mutation test.
- **How it showed:** they passed if an idle release cleared `hasEmptiedFile`, or if `hasOutputHandle` ignored `isAwaitingOutput`.
- **Cause:** they accept the exclusive lock in place of the `v` key, and take their snapshot before a maintenance pass could delete that key.
- **Fix and test:** `TestUnwrittenOutputStaysRecordedAsOpenAfterItsLockIsIdle` checks the store throughout a simulated minute. It fails for both mutations.
