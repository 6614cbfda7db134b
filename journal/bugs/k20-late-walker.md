# K20: a late walker can cache a directory past a takeover (open)

- **Found by:** reading the code.
- **How it showed:** it has not shown.
- **Cause:** the kernel starts a timeout when the requesting thread next runs. If the node stops after a reply to its walker, and that thread stays runnable for over 500 ms,
  the timeout can outlast the node's validity.
- **Fix:** none. A stopped process can withdraw nothing, so only a zero timeout for every directory would close it.
- **Tests:** none. A signal stops the thread only after its system call, so a test cannot hold it between the reply and the timeout's start.
