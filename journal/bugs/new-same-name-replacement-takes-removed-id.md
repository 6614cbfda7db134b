# A replacement of the same name takes the removed member's ID after the upgrade (partly open)

- **Found by:** independent test of [the search for a moved replica's name](new-moved-replica-lacks-its-name.md). No data was lost, and 0.4.0 also fails the first case.
- **How it showed:** under 0.4, `r2` was replaced by another `r2`, either from a copy of the old directory or before the old member's removal. After the upgrade, the copy waited with
  "is not a member". If all replicas also moved, both kinds started under the removed ID and exited, and the other two often stayed unready.
- **Cause:** the directory has no `identity`, its checkpoint still lists the old member, and the first match by name or address won.
- **Fix:** a member is no candidate if the log has another membership change after its removal, because it cannot have received that entry. The match stays untrusted until all other voters have answered.
  The original script now passes at unchanged addresses, with 0.3 and 0.4.0. The copy no longer starts under the removed ID.
- **Open:** an upgrade and a move in one step still fail. If the removal is the log's last change, both members can have that log, so the replica keeps the removed ID and exits.
  The copy finds its ID, but all replicas wait if no checkpoint lists it, because recovery takes the members from checkpoints.
- **Rejected:** skipping every removed member, which gives a removed replica its replacement's identity, as in [B12](b12-removed-replica-takes-identity.md). Member lists from the log in recovery were not tried.
- **Workaround:** upgrade at the old addresses, and then move. That passed for both kinds, and for the copy also after a failed move.
- **Test:** `TestReplacementOfTheSameNameFindsItsOwner`. Its last check is expected to fail. The wait of the moved copy has no test.
