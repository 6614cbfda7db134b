# B52: a listing lacked a file whose create was reported

- **Found by:** the independent tests of names and of recovery.
- **How it showed:** 180 of 200 listings after `IN_CREATE` lacked the file. A killed creator's file appeared after later calls.
- **Cause:** CREATE is answered before its commit, and only lookups and the creator's GETATTR waited for that.
- **Fix:** a listing waits for the running creates of its directory. The RELEASE of a file whose create is still running makes that an abandoned
  request, so all later calls wait for it.
- **Tests:** `TestListingsBesideChanges`, `TestCreateOfKilledCallerPrecedesLaterCalls`. Both scripts pass.
- **Cost:** one commit's latency for a listing beside local creates.
