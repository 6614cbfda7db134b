# A change of etcd's users failed calls and lost buffered writes

- **Found by** a model tester, who compared the client with etcd's source.
- **Symptom.** With authentication, 20 additions of unrelated users gave 9 `EIO`, and marked files.
- **Cause.** `isPermanent` took every `InvalidArgument` for an error that a retry would repeat. etcd also gives that code to `ErrAuthOldRevision`, for a request that overlaps a change of users or roles.
- **Fix.** That error is retried like any transient one.
- **Test.** `TestRequestThatOverlapsAChangeOfUsersIsRepeated`, with a mock of etcd. The tester's script, on a real etcd, gave 8 `EIO` with 0.6.0 and none with the fix.
- **Cost.** None.
