# K7: a fence omitted a stripe

- **Found by** a review of the documents, and reproduced by the independent test of the operator's commands.
- **Symptom.** With a `server=` list that omitted a stripe, the fence was recorded while the victim could write there.
- **Cause.** Nothing tied the agent's servers to those of `--disk`.
- **Fix.** Each server has a random ID, which it reports in the NBD negotiation and on its control port. During an attach the node passes its stripes' IDs to the agent,
  which fails unless it reaches all of them. Every fencer has the same list, because members compare their options.
- **Test.** `TestFenceThatMissesTheDiskIsRefused`.
