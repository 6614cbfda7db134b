# B48: files are marked although they lost nothing

- **Found by:** independent tests of the data path, of histories and of the operator's tools.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A fence marked a synced log that had been read once with `sendfile` | Any page fill counted as a possible store until the last close | Pages count only under the current lock and with a descriptor that can map them writably. The lock ends once spliced pages have expired | `TestFenceKeepsAWriteOnlyHandleWhoseFileHasPages`, `TestLockEndsOnceSplicedPagesHaveExpired` |
| A crash marked a file after `truncate` by path | The lock stayed after the excess extent blocks were freed | It is released there | `TestTruncationByPathReleasesItsLock` |
| A crash marked a file after two concurrent closes | Each counted the other as a remaining writer | The last to start closing releases the lock | `TestConcurrentClosesReleaseTheLock` |
