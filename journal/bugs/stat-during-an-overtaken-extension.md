# A `stat` during an extension returned the size from before it (W20)

- **Found by:** the [check of 0.6.0's promises](../promise-check-0.6.md), once in 348,773 calls. It needs no fault, only a slow notification.
- **Wrong guess:** that the 50 ms timeout in `waitForStableSize` counted as success. It only starts a probe. The 18 attempts with one truncation could not fail.
- **Evidence:** in the history, the next `stat` on that node returned a third size, from another node's truncation, which was below the kernel's old size.
- **Cause:** during an extension, Linux 7.3 does not replace the size in a reply, as the code assumed, but limits it to its own. With the kernel at 100, the
  request read 300, and another node then set 50. The probe read 50, saw the kernel report it, and released the reply with 300. The kernel reported 100.
- **Fix:** the reply carries the attributes that the probe has seen the kernel report. That is right for a limit and for a replacement.
- **Test:** `TestStatDuringAnOvertakenExtensionOmitsTheOldSize` holds a reader's acknowledgement. It returned 100 in both runs before the fix.
