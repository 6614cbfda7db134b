# A clean stop marks complete files (open)

- **Found by:** independent test of the marks at a stop. [The fix for unmarked outputs](clean-stop-leaves-no-mark.md) caused it, and stays, because this bug loses no data.
- **How it showed:** `rename` gave `EIO` for the files below. It also did for 15 of 928 complete outputs of jobs that exited with 0 beside 10 stops.
- **Cause:** the stop marks the file of each open, unsynced descriptor, and cannot know whether its program has more to write.
- **Fix:** none. Each exemption would leave a partial file without a mark:

  | Complete file | Partial file with the same calls |
  |---|---|
  | Another process has truncated, rewritten and closed it | That process has written only a header, or its own region |
  | Another node has synced it | A monitor has synced a running job's output. The node also does not learn of that call |
  | Its writer has renamed or linked it | The writer continues under the new name |
  | A pid file | An output that is written under a lock |
  | The lock file of a waiter, as in `exec 9>lock; flock 9` | An output that its program locks before the first write |
  | A log that got `O_APPEND` from `fcntl` | An output that is appended to |

  A condition on the modification time [has already failed](lock-holders-gap-has-no-mark.md).
- **Test:** `TestCleanStopMarksNoCompleteFile`, an expected failure. It does not cover `link`, `fcntl`, or a job that ends during the stop.
