# A forwarded request fails although the leader has not changed

- **Found by:** `TestResponsesAndEventsEqualEtcd` with the race detector on overloaded cores, in 2 of its seeds.
- **How it showed:** a request to a follower returned "request timed out, possibly due to previous leader failure", and no election followed.
- **Cause:** a follower forgets its leader after 300 ms of silence, and cancelled its forwarded requests then.
- **Fix:** it cancels them when the term ends, or after 5 s without a leader.
- **Test:** `TestForwardedWriteSurvivesLateHeartbeats`.
