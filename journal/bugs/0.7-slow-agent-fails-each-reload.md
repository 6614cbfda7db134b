# A slow fence agent failed every reload, and each mount but the first

- **Found by:** a model tester of the connectors, with a mock agent. 0.6.0 has it too.
- **How it showed:** at 2.5 s for each call, a reload stalled its mount for 23 s and failed. At 9 s, a second node could not mount.
- **Cause:** a join makes seven calls, within fixed timeouts of 15 s and a minute.
- **Fix:** the new process proves the agent's addressing while calls continue, and omits the check of a peer, which its predecessor has passed. Two calls remain, and the timeout grows by the time of that proof. The other timeouts include `--fence-timeout`.
- **Test:** `TestReloadCallsTheAgentOnlyTwiceWhileCallsWait`.
- **Cost:** with an agent, a mount that loses the store during its join gives up after 9 minutes by default, instead of one.
