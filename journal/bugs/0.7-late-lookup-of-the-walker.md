Status: fixed.

# A late lookup still unhashed a renamed directory on Linux 6.1

`TestLateRevalidationOfAReusedNameKeepsMounts` failed in 3 of 10 cases on 2a018fa4 in a guest with Linux 6.1, and had been taken out of the guest run.

The earlier fixes assumed that the late LOOKUP was the test's own. But the test's loop makes the node cache the name, so its walker revalidates that dentry too.
The first late LOOKUP adds the local rename to the log of moves, except that the walker returned before that step. If its handler woke first, it got the name's new directory, and the kernel invalidated the moved dentry.
A log line in that branch showed it in the failing run.

The walker's LOOKUP now logs the rename too, and gets `EINTR` while the rename runs. A revalidation that finds no file after a rename of over 200 ms also logs it; that case has no test.

The test is in `test/guest/smoke-test` again, with its delay of 8 s and its original one of 2 s. It passed 20 of 20 cases on 6.1.
