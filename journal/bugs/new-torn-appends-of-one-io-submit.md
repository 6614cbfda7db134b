# Another node's append landed inside an io_submit append

- **Found by:** independent test of clients. Also in e4d441f.
- **Symptom:** with several appends in one `io_submit`, a record that takes several requests was torn. No fault.
- **Cause:** the node took the sum of the appends as the call's length. A refresh of the kernel's size between two of them restarted the count, and the surplus ran out inside a record of the next call.
- **Fix:** a call with several appends has an unknown length, as with io_uring, so only the kernel's inode lock ends each.
- **Test:** `TestSeveralAppendsOfOneSubmissionStayWhole`: 3 of 3 runs failed before. The original script then kept 1,080 records whole.
