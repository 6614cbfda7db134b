# An election of etcd restarted the silence of a node whose process had exited

- **Found by:** CI on a starved host, where `TestTakeoverBesideALeaderFailureOfEtcd` exceeded its 10 s.
- **Cause:** a new leader of etcd restarts the age of each lease. The watcher took that for a renewal and deleted the silence key, whose confirmation takes 2 s.
- **Fix:** the key of a member whose process has exited stays. Its lease still ends only at an age of over 1 s.
- **Test:** `TestElectionDoesNotRestartTheSilenceOfAnExitedMember`, in virtual time, which took 6.7 s before and now allows 5.
- **Limit:** only a node on the same host can see that exit.
