// Package fence cuts a member of a volume off from the shared disk.
//
// When Method.Fence returns nil, no write of the victim is in flight and none can reach the disk
// later, at whichever instruction the victim was paused. No clock is involved. A fence does not
// stop reads.
//
// The caller must:
//   - send every write of a member through the Writer of its incarnation;
//   - store Writer.Identity where other nodes find it before the first write;
//   - pass every member that is not recorded as fenced to CheckPeer before the first write;
//   - close a fenced Writer before it attaches again.
//
// docs/fencing.md has the requirements of each method.
//
// # File
//
// A node writes from buffers in a memfd. The fencer truncates that through /proc/PID/fd, so later writes fail. It then calls fallocate
// on the disk file, which waits for writes in flight.
//
// # Reservation
//
// The disk holds a persistent reservation of type "write exclusive, all registrants". Each incarnation registers a new key, and the
// fencer removes it with PREEMPT AND ABORT. On SCSI it then resets the logical unit. Keys remain after an unmount, because a paused
// node could write as soon as the reservation ended.
//
// A second fencer of the same node waits up to 3 s for the first, so that their resets do not overlap. If it then finds the node's key
// gone and does not reset the disk, it waits until the other fences have ended, because one of them may still be draining the node's
// writes.
//
// Under multipath, a node registers a new path within a second. Hosts are told apart by name, firmware UUID and MAC addresses. A node
// refuses to mount with the initiator name of another member, or of a fenced host, which may only be paused.
//
// # RBD
//
// Each incarnation maps the Ceph image once more, with a client of its own, and writes only through that mapping. The fencer adds
// the client's address to the blocklist for 20 years, and then reads from each placement group, which makes its OSD fetch that entry.
//
// # Agent
//
// A node calls "on" for itself before it writes, and "off" for a victim, with the node's name as plug. It confirms each result with
// "status". The agent's process group is killed after each call, at --fence-timeout, and when the node dies. A name is switched on
// only while that restores the access of no process on its host, for any volume. Each node writes one block a second, and rejoins if it has
// been switched off.
//
// # Check
//
// "leasefs fence check" rewrites block 0 with its current content until the disk rejects 20 consecutive writes, and then attaches
// again.
package fence
