// Package store is a server for the subset of the etcd v3 API that leasefs uses: ranges,
// transactions, leases, watches, status and membership. It knows nothing about files.
//
// A write is acknowledged once a majority has synced it, and reads are linearizable. Only the latest
// value of each key is kept. docs/store.md describes its operation.
//
// Lock order: no two mutexes of this package are held together. Packages replica and state order their own.
//
// # Followers and elections
//
// Any replica accepts any request; a follower forwards it to the leader. A follower applies entries every 20 ms, so its watches and
// serializable reads are up to about 45 ms behind. One with twice --retained-log to apply delays further appends.
//
// A leader that dies, pauses or is cut off is replaced after about 400 ms, and one whose disk hangs after about 1 s. An election
// renews each lease, unless it had gone a second without a renewal while others were renewed: such a lease keeps the time that it had
// left, and at least 1.5 s. After SIGTERM a leader first transfers its role, which is faster, but still noticeable under load.
// It also does so if a follower would commit clearly faster; see package slowness.
//
// # Data directories
//
// An empty replica with only itself in --initial-cluster waits for its former peers in the same boot. Otherwise it creates a new
// cluster, and discards that for its former one if a peer connects before any key is written. --runtime-dir has a 4 KiB file with the
// number of the last log write, and the members that --initial-cluster lacks. After a member's removal its directory takes no part,
// unless member add adds its address again.
//
// A backup has a SHA-256 digest. It replaces its file only after all block checksums are verified, and makes up to three attempts if
// the leader fails. A restore verifies it and makes a new cluster, with a new ID and no leases, at the backup's revision. A replica
// refuses the directory of a restore that was killed during the extraction. An earlier kill or an error can leave the directory empty,
// and a replica then starts as with any empty directory.
//
// A restore may leave some replicas empty, to be filled from the others.
//
// # Memory
//
// Unless the environment sets them, GOMAXPROCS is the number of cores, up to 6, plus 4, GOGC is 150, and GOMEMLIMIT is 2 GiB plus the
// sizes of --store-cache, --watch-history and --retained-log. Each event loop of the frame protocol adds a processor.
//
// The live heap holds the log since the last checkpoint (up to 368 MiB), the retained log, the watch history, the cached records and
// 64 MiB of ballast. Resident memory follows 2.5 times the peak of that sum, up to GOMEMLIMIT, plus the cached disk blocks. The log
// directory follows the busiest of the last 16 checkpoint intervals, with at most 384 MiB of spare segments. Each log write takes at
// least 4 KiB. journal/soak.md has both sizes over a soak.
//
// Unless the host disables transparent huge pages, package hugepage moves the nearly resident parts of the heap into them.
//
// # Disk
//
// A checkpoint starts after --checkpoint-interval, 192 MiB of log or 16,384 entries, and a restart replays the log since then. For a
// replica that is catching up, the leader keeps up to twice the state plus 768 MiB of log, and at most half of the free space. For one
// that is down, every replica does, up to 96 times --retained-log, and until its own restart. The
// state is written in pieces of 128 KiB. A compaction runs a fifth of the time, or at full speed when compactions fall behind. 5 GB of
// state are about 1,800 files, of which at most half the descriptor limit are open.
//
// # Cold keys
//
// A read of a key outside the cache waits for the disk on its own goroutine, and a second read caches the key. The leader holds a
// write with such keys back until it has read them, up to 64 writes at a time, so no other request waits. A follower reads the cold
// keys of a group of entries concurrently, and then applies the group. Apply itself reads only the keys of a revoked lease, the rest
// of a long range, and keys that were evicted meanwhile.
//
// # Execution
//
// The leader executes a log entry on one core while the entry is replicated. Responses, reads, watches and checkpoints see the result
// only after its commit. Followers get the outcomes of the comparisons, and evaluate them only if those are missing.
//
// # Differences from etcd
//
// The etcd Go client and etcdctl work for get, put, del, txn, watch, lease, member and endpoint status.
//
// Subject | This store:
//
//   - count of a range that its limit truncated | At most the limit plus 1. Use count_only for the total
//   - Reading at a revision, ignore_value, ignore_lease | Unimplemented
//   - Compact, RangeStream, authentication, MemberUpdate, MoveLeader, Defragment, hashes, compression | Unimplemented
//   - Limits | 10 MiB per request, 256 MiB per response, 32 levels of nesting, any number of operations
//   - Deleting a range | Holds all its keys in memory and delays other writes. Delete large ranges in pages
//   - Watch history | Bounded, and lost at a restart or snapshot. An older start, or a watch that falls behind, gets the compaction
//     error
//   - Watch responses | Never fragmented; a progress notification every 5 s
//   - Lease TTL | At least 1 s
//   - MemberAdd | Always adds a learner, which is promoted automatically unless the request asked for a learner
//   - Snapshot | Its own format, for leasefs store restore
//
// # Frame protocol
//
// A node sends its transactions over one multiplexed connection to the client port, with the same TLS. It does so if the version in
// Status has +leasefs-frames-1. Otherwise, or if a gRPC proxy refuses the connection, it uses gRPC, as it does for leases and watches.
//
// A message above 64 KiB is sent in fragments, between which others pass. Event loops answer short reads of cached keys and submit
// writes; all other requests get a goroutine.
//
// # Read leases
//
// A client can ask the leader to keep the keys that it reads or writes unchanged for 20 to 50 ms. Nodes ask for 20 ms plus six round
// trips with each lookup, so that opening and reading a small file takes one read. The request is in protobuf fields that etcd
// ignores.
//
// Another client's write of a leased key waits up to 9/8 of the duration, with the rest of its transaction. That holder then gets no
// lease of that kind for 2 s: on keys that it found, or on absent and written keys. Leases are not replicated: a new leader delays its
// first write by 56 ms.
//
// A transaction that writes can ask for the other clients that got a lease by a read, and have not released it.
// journal/details/store-protocol.md has the fields and limits.
//
// # Readers
//
// The leader records which members read or write the entries of each new inode, in up to 64 MiB of memory, and tells a transaction that
// asks. Package readers has the rules. It records nothing in a term until every other replica has connected with a version after 0.6.
//
// # Pacing
//
// Near its packet limit the leader's network queues, and a commit passes that queue twice. The leader measures it as the excess of its
// heartbeats' round trip over the minimum. From a round trip of 1 ms and 8,000 packets/s, it asks nodes for an interval of up to 16 ms
// between packets, which leasefs_store_send_interval_seconds shows. A node collects its reads and commits meanwhile. Heartbeats,
// commits for which other calls wait at the kernel's directory lock, and a node with a single caller do not wait. A write that
// --max-txn-rate delays also raises the interval.
//
// With 128 connections or more the interval can reach 1/3 ms for each, up to 200 ms. A round trip of 40 ms then raises it from
// 3,000 packets/s. Beyond 16 ms it applies to every request and retry, and a response waits up to 12 ms for the others of its connection.
package store
