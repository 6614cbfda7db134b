Status: built. The store serves gRPC with grpc-go again. A node keeps its own client for transactions on etcd.

# The hand-written gRPC

## Problem

Packages `store/rpc` (684 lines) and `kv/unary` (304) reimplemented gRPC on an HTTP/2 framer. Both predate the frame protocol, which now carries
all transactions between nodes and the bundled store. So their earlier gains ([server](../store-request-path.md), [client](../wake-ups.md)) had to be measured again.

## Measurements

Four cores of a shared VM whose other cores ran tests, 4 mounts, one store replica, and three alternating runs of 4 or 5 s. The noise is large.
`bench publish --workers 16`, saturated, with no error or wrong answer. CPU time includes the removal of the files at the end.

| Client, on etcd | `kv/unary` | grpc-go |
|---|---|---|
| Files/s | 686; 573; 759 | 559; 540; 651 |
| Node CPU for each file, µs | 2,546; 3,078; 2,187 | 3,424; 3,586; 2,779 |
| Writer p99, ms | 154; 154; 136 | 169; 197; 167 |

| Server, bundled store | `store/rpc` | grpc-go |
|---|---|---|
| Files/s | 1,209; 1,008; 1,172 | 927; 1,360; 1,271 |
| Store CPU for each file, µs | 755; 778; 754 | 862; 621; 619 |
| Writer p99, ms | 87; 132; 99 | 134; 95; 98 |
| `store bench` forced to gRPC, files/s | 9,215; 8,348; 8,437 | 6,544; 7,224; 8,197 |

A first series with the default number of workers showed no difference on etcd: 388; 420; 480 files/s against 496; 404; 488. Steal time was at most
20 ms in each of those runs, and was not recorded for the tables. That series suggested deleting both, until the CPU time was measured.

## Decision

- **The client stays.** grpc-go cost 17 to 34% more node CPU and 6 to 19% of the rate, in each of three runs.
- **The server is deleted.** The main job shows no difference, because only lease renewals, watches and status use gRPC. Transactions over gRPC are
  3 to 29% slower. Those come from a proxy, from etcd's tools, or from a follower until its client has found the leader. A failover under load was not measured.
  Commit c6f62f9 has the last version.
