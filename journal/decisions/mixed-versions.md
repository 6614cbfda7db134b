Status: built. The store speaks only the protocols of 0.5 and later. Old volumes, data directories and backups still open.

# No code for clusters with 0.3 or 0.4

## Problem

Ten sites kept a replica or node of 0.3 or 0.4 working beside this release. Two of them weakened a check: a response without a cluster ID
was accepted from any endpoint, and a peer without an epoch was accepted at its recorded address. Only a test that needs an old program
reached most of them. Nodes of different formats never share a volume anyway.

## Decision

| Site | Result |
|---|---|
| A cluster ID of 0 in a response; a peer without an epoch; a probe without a nonce | Deleted |
| Read leases without a bitmap, in the client and the server | Deleted |
| Negotiation of pacing, of compression, and of forwarding to the peer address | Deleted. All three are always on |
| The settings `apply-backlog` and `follower-reads` | Deleted. They now fail as unknown |
| A fence check leaves the reservation keys of 0.3 alone | Kept. Without that condition, a check before the upgrade would preempt running nodes |
| Decoders of stored formats, stripe labels, the exclusion of old nodes | Kept |

A higher peer protocol version would have refused old replicas with a clear error, but also ended the rolling upgrade from 0.5, so it was rejected.
A replica of 0.5 takes the missing offers for those of an older peer, and falls back by itself.

## Cost

From 0.3 or 0.4, the store has to stop once. `TestRollingUpgradeAndOldBackup` passes with the program of 0.5.0.
