Status: open (E63). Seen once with stacks, and not reproduced.

# A node never finishes following a rename

The outside checker ran on 2741d63e with `-seed 84101 -duration 120s -max-fault 12s -nodes 3 -overlap`, beside ten other checks. After the last fault, a client of the tree workloads had not ended within 40 s, so the final audit did not run.
No recorded call had a wrong result.

Node 0 had one rename that waited for its broadcast. Node 2 had no running request, one stopped caller, and five goroutines in `drainCalls` below `moveAllDentries`, both 15 s and 40 s after the end.
So their lookups kept failing with `ESTALE` or `EINTR`, which that loop repeats without a limit. The node was idle, so this is not the queueing of E33.
A run on etcd in the same check had renames of 50 s, which a later kill ended. An earlier check had shown the same function under renames of 170 s, so the defect is probably not new.

Six runs of 90 s with only the tree workloads and pauses did not reproduce it. No move there took over 16 attempts. Log the error, the kernel's path and the stored path in that loop to find the state.
A limit on the attempts is no fix: the rename would return while a kernel still has the old name.
