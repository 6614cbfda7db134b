Status: current.

# Proving that a fence agent addresses the victim

0.3.0 took `off`, followed by a `status` of off, for a fence. Both describe whatever the agent has addressed. The source of
fence-agents 4.12 shows three ways in which that is not the victim:

1. The agent ignores `plug`. `fence_ipmilan` uses `ip` unless `port_as_ip` is set, so the fencer switched off the
   machine of its own `ip`. The only test with a real agent used `fence_dummy`, which also ignores `plug`.
2. Nodes have different options, such as one power switch for each rack, on which a plug is another machine.
3. The agent reports a name that it does not know as off (`missing_as_off`), and the fencer's device does not know the victim.

| Option | Outcome |
|---|---|
| Always pass `port_as_ip=1` | Rejected on paper: it covers only case 1, only for agents built on `fencing.py`, and sends the controller's password to whatever the node name resolves to |
| Read the agent's `metadata` or `list` | Rejected on paper: scripts have neither, and `fence_ipmilan` accepts `plug` although it ignores it |
| Switch the node's own access off at mount, and see a write fail | Rejected on paper: a power agent would end the host |
| After a fence, check that the fencer is still on | Rejected on paper: the wrong machine is off by then, and a third machine goes unnoticed |
| Ask for the `status` of a name that cannot exist | Chosen for case 1. It is asked twice, because one transient failure would look like a rejection of the name |
| Store a digest of the options in the member record | Chosen for case 2. The victim has confirmed its name under those options. Credentials are left out, so that they can be rotated |
| Refuse every agent that reports an unknown name as off | Rejected on paper: for an allow list that answer is true, and such scripts followed the manual of 0.3.0 |
| At each join, require that a running member is reported as on | Chosen for case 3. Asking for all members would take 47 calls on 48 machines |

A first join now makes 7 calls instead of 2, or 9 if the agent reports both the node and unknown names as off. A rejoin makes 3.
A fence by a mounted node still makes 2.

No `status` can show that two machines' cables or controller names are swapped. Only `leasefs fence check` does.
