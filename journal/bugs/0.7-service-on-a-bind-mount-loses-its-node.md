# A service on a bind mount lost its node at the shutdown

- **Found by** a model tester of this release's fixes, with an fstab bind mount and `RequiresMountsFor=` for it.
- **Symptom.** The service's last write gave `ENOTCONN`.
- **Cause.** `wait-for-dependents` knew only the services that require the volume's own mount unit.
- **Fix.** It follows `RequiredBy` through other mount units, but not through targets, whose services need not stop before the node.
- **Test.** `TestUnitStopWaitsForTheServicesOfABindMount`.
