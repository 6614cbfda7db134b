# A hidden caller's rename stalls while other nodes move its directories (open)

- **Found by:** independent test of hidden callers.
- **How it showed:** five calls took 12 to 42 s, in 3 of 3 runs. On 0.4.0 they took up to 24 s. Nothing was lost.
- **Cause (from reading):** the node cannot see that the caller holds the kernel's rename lock, so it makes all 20 attempts to move the dentry against that lock.
- **Open:** no fix was built. Fewer attempts would give `ESTALE` to hidden callers that hold no lock.
- **Test:** `TestHiddenRenamesDoNotStallBesideRemoteMoves` showed a stall of 7 s in 5 of 24 runs.
