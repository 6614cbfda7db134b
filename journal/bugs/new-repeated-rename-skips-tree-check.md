# A repeated rename of a directory skips the check of its files

- **Found by:** independent test of the clients. It was never in a release.
- **How it showed:** `mv -n` of a directory stalled, and the kernel's retry ended with `EEXIST`. The same thread repeated the rename within 60 s.
  A file that had been written in between had size 0 under the final name, also if its writer had died.
- **Cause:** the result of the check that ran outside the kernel's locks was kept for the retry, and no request shows that a call has ended.
- **Fix:** no result passes from `Reserve` to the change. Dropping it at each way in which a retry can fail was rejected, because the kernel
  has such ways without a request, such as `EACCES`.
- **Test:** `TestRepeatedRenameOfADirectoryPublishesItsFiles`.
- **Cost:** a check that takes over 50 ms runs twice, the second time under the kernel's locks. The same holds for the wait for shared appends.
