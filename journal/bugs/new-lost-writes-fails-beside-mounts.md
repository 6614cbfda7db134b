# `lost-writes` failed while healthy nodes were mounting

- **Found by:** independent test of the fix in `new-lost-writes-after-election.md`, which caused it.
- **How it showed:** with one mount every 0.7 s, the command exited with 1 after 16 s, and advised to fence a healthy node, in 3 of 3 runs.
- **Cause:** it needed two samples of every member's lease, and each round had a new member with only one.
- **Fix:** only the members at its start must prove a renewal. A later one cannot have died before the call.
- **Test:** `TestWaitForFencesIgnoresMembersThatJoinLater`.
