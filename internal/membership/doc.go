// Package membership joins a node to a volume as an incarnation, tells it how long its caches are
// valid, and fences members whose lease has expired.
//
// A member keeps its lease until that helps another node, so a pause or an outage that harms nobody fails no call.
//
//	State      Keys                    Entered
//	alive      alive                   At the join, and whenever the member or a peer deletes the silence key
//	suspected  and an empty silence    When a peer finds the lease over 1 s old. Heartbeats then extend no validity
//	silent     and a confirmed one     When a peer has seen that key for a ValidityWindow, so the caches are invalid
//	skipped    and a marked alive key  From silent, if a call waits only for copies that the member has; see skip.go
//	expired    no alive key            From silent, if a call needs more of the member, or space, or its process has ended.
//	                                   From any state after Config.Grace, by an eviction or by the fence command
//	revoked    no member key           When the fence is recorded. Only this frees anything
//
// A heartbeat that was sent at time t, and finds the alive key and no silence key, proves that no other node records this
// incarnation's fence before t + ValidityWindow. A fencer waits that long after it first sees the alive key missing, unless
// the silence is confirmed. A node that has had an outage itself first leaves the others time to reconnect.
//
// If a fence is not recorded within 3 s, one more node starts its own, with a growing delay for each further one.
//
// Lock order: Incarnation.advancing, which is held across a commit and a disk write, or skipState.mutex, then any other mutex. Those are leaves.
package membership
