# B22: an agent's `on` undid the fence of a paused node

- **Found by** the independent tests of deployment and of the operator's commands.
- **Symptom.** A paused, fenced node overwrote saved files after its name was switched on: by the node of a second volume, by `fence check` through
  another export, or by the child of a wrapper script that had survived its node.
- **Cause.** The claim that guarded `on` belonged to one disk or port, but the switch belongs to the name. `Pdeathsig` reached only the wrapper.
- **Fix.** One lock file in `/run/lock` for each agent, options digest and name. Each writer holds it shared, and `on` needs it exclusively. An attach beside
  other writers calls no `on`. Each agent call runs in a process group whose leader kills it when the node dies, and inherits a lock for which the next attach waits.
  An NBD export tells its client its node name, and an attach under another name is refused.
- **Tests.** `TestSecondVolumeDoesNotSwitchOnPausedNode`, `TestCheckDoesNotSwitchOnPausedNode`, `TestChildOfAgentWrapperDiesWithItsNode`, `TestSurvivingAgentDelaysTheNextAttach`.
- **Cost.** A paused node keeps the other volumes of its switch from rejoining. Each agent call starts one more shell.
- **Limit.** Two volumes whose agent options differ, but reach one switch, do not share the lock file.
