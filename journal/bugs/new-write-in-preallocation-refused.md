# Writes inside a preallocation got ENOSPC or EDQUOT

- **Found by** two independent tests of the new preallocation code.
- **Symptom.** Small records failed in the last block of a chunk. An append failed in a range that another node had preallocated.
- **Cause.** Appends were refused by an estimate from a remembered record. Every rewritten chunk was charged as if a snapshot held it.
- **Fix.** An estimate can only admit; a refusal needs a count under the exclusive lock. Replaced blocks count only if a hold has them, and partly written chunks of a preallocation have [their own limit](new-preallocated-writes-after-snapshot.md).
- **Test.** `TestSmallRecordsFillAPreallocationAtALimit`, `TestAppendUsesThePreallocationOfAnotherNode`.
- **Cost.** At a limit, an append ends shared append mode, and an overwrite reads the holds of its area.
