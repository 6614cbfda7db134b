// Package membership joins a node to a volume as an incarnation, tells it how long its caches are
// valid, and fences members whose lease has expired.
//
// A heartbeat that finds the alive key, and was sent at time t, proves that no other node records
// this incarnation's fence before t + ValidityWindow, because a fencer waits that long after it
// first sees the key missing. Lease expiry by itself frees nothing.
//
// etcd counts its own stalls against each 5 s lease, so there the lease lasts an hour, and the members end it. Each one asks for the
// age of the next two members' leases every 400 ms, and for all if one is overdue. It revokes a lease that is older than 5 s, once it
// has seen it overdue for 3.6 s in which the store answered. Commands and joining nodes treat a lease that is older than 5 s as
// expired.
//
// If a fence is not recorded within 3 s, one more node starts its own, with a growing delay for each further one.
package membership
