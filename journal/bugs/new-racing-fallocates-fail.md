# Concurrent preallocations all failed

- **Found by** an independent test of the new preallocation code.
- **Symptom.** Of three calls of which two fit, one or none succeeded in 12 of 40 rounds.
- **Cause.** Each saw the others' tentative reservations, and withdrew its own.
- **Fix.** A preallocation of over 1/1,024 of what remains commits conditionally on an order key, and repeats its admission after a conflict. A retry after a random delay would still see tentative reservations, so it was not built.
- **Test.** `TestConcurrentPreallocationsSucceedWhileTheyFit`.
- **Cost.** Such calls commit one at a time in the volume.
