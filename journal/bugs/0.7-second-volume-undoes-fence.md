# A second volume with other agent options undid a fence

- **Found by** a model tester who followed the limit that [the first fix](b22-agent-undoes-fence.md) had left.
- **Symptom.** Two volumes listed the same NBD servers in different orders. A mount of one switched on the paused, fenced node of the other.
- **Cause.** The lock file that guards `on` was named after the options, and different options can select one switch.
- **Fix.** For an NBD disk, `on` switches only the servers to which the caller is connected. For other disks, all Writers with one agent program and node name share a second lock file, in which each
  shows the start of its last successful write. Beside them, a node skips `on` if its name is on. If it is off, it waits until each has written or closed, which proves that none is behind that switch.
- **Tests.** `TestVolumeWithOtherAgentOptionsDoesNotSwitchOnPausedNode`, `TestOtherOptionsForTheSameSwitchDoNotUndoAFence`, `TestWriterBehindAnotherSwitchDoesNotPreventAnAttach`.
- **Cost.** Without NBD, up to ten `fcntl` calls a second while a node writes. A node that is off waits about a second for its host's other volumes, and cannot join while one of them is paused or stalled.
- **Rejected on paper.** One lock for each agent and name, as the tester proposed: a running volume would keep an unrelated one, whose switch is off, from ever mounting. Sorting the server list fixes only one spelling.
  The second lock file alone would make NBD volumes wait for each other's servers, and their `status` is on while any server is.
