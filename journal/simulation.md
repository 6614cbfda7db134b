Status: current.

# Deterministic simulation

## The problem

The core was written in one pass and had hardly run. Its promises must hold under a pause at any
instruction, but fault tests on real mounts reach a few hundred faults an hour, pause only at named
hooks, and cannot replay a failure.

## The design

`test/simulation/scenario` runs two to four real `vfs.FileSystem` nodes in a `testing/synctest`
bubble, over `memstore` (etcd's rules and default limits), `memdisk` (with a fence) and a kernel
that caches directories and mapped pages. Each seed omits a random part of its 24 actions and 22
fault kinds, so the rest collide more often. One seed in five has a single client that moves between
nodes, for which the model allows exactly one result.

| Check | When |
|---|---|
| Names, attributes and file contents are linearizable (`model`, Porcupine). Only the writing node may see a write before its sync | End of the run |
| No disk write by a void incarnation (P4), or outside its own areas | Every write |
| No commit without the lease, and no transaction that etcd would reject | Every request |
| Advisory locks exclude each other, and no write is saved after its lock was lost | Every grant and sync |
| Each error has a cause among the injected faults, and a checksum error never has | Every call |
| No incarnation ends in a round whose faults cannot end one | Every round |
| No two simulated minutes without progress | Always |
| `fsck` with checksums is clean | Every round |
| No lock, pin, recall, orphan, area or log key is left, and used blocks equal referenced blocks | End of the run |

## Replay

| Option | Result |
|---|---|
| `synctest` and a seeded generator alone | Not tried: `select`, map order, simultaneous timers and `math/rand` all draw from the runtime's unseeded generator. This build remains for the race detector |
| A build overlay that gives each bubble one random sequence, with one thread, no preemption and no collection during a seed | Seed 59 ran differently alone and after other seeds |
| Also make map order and `math/rand` a function of simulated time, on the guess that lazy initializations consumed draws | Seed 59 still differed |
| Also empty each `sync.Pool` between seeds. A pooled buffer takes another path through `GetBuffer`, which shifted the pauses | Equal event digests in a small sample, but a later run found a seed that diverged |
| Also cancel a context's children in order of creation, on the guess that the address order of that map was the cause | 11 of 3,000 seeds diverged |
| Also reset `lock.waiterSequence`, a process-wide counter that shows in keys and was the first difference between two traces | 47 of 10,000. The counter stays reset, so that traces can be compared |
| Draw a timer's tie-breaker when it is set, on the guess that a `select` adds its timers in address order | 6 of 1,300; removed |
| Never serve the global run queue early, on the guess that the count of context switches mattered | 62 of 10,000; removed |
| Sort the channels of a `select` by creation instead of by address | **0 of 10,000**, with three processes for each core |

The cause showed once each statement was traced with its goroutine. `WaitUntilValid` selects on the incarnation's
context and on the caller's, which can be the same one. The runtime queues the cases in the order of an unstable sort by
channel address, so the address of the third channel decided which of the two won. The hint had been that such a seed
has exactly two outcomes.

Seeds replay exactly for the same source, Go version and architecture, and `TestSeedsReplay` allows no exception.
Any change to the core can give a seed another schedule, so a seed is no
regression test. The overlay is a dozen text edits of `runtime` and `context`, and fails with a clear message when a Go release moves one.

The same overlay puts a pause point before every statement of `vfs`, `lock`, `alloc`, `chunkio`,
`membership` and `kv`, and lets simulated time pass while a goroutine waits for a `sync.Mutex`. The
one silent data loss below needed a pause between two adjacent statements under a mutex, where no
hook was.

## What it found

| Defect | Needs |
|---|---|
| An append that was buffered while its incarnation ended was dropped, and the next fsync succeeded | A pause across a fence |
| Link to the inode's own name, or rename onto the source's parent, wrote a key twice. The store rejected the whole batch | Stale lookups |
| Rename held a turn while it waited for appends that were queued behind that turn: deadlock | No fault |
| A turn never committed if its own node got a shared lock after it was queued: livelock | No fault |
| Releases that met the store's quota were never repeated, leaving waiters, pins, areas and advisory locks | A full store |
| A deferred create that committed but ended with an unknown outcome made the file fail with EIO after the rejoin | A lost reply |
| Retry timeouts of the lease renewal grew past the lease, so all nodes were fenced after an outage | A long store outage |
| The recall deadline counted time queued behind a waiter, which evicted it. The evicting node then hung | A hung disk |
| Reads and folds held the horizon while they waited for space, and queued allocations and the chunks of one write each waited 15 s. Both evicted healthy nodes | A full volume |
| A page fault queued behind another node while that node's recall waited for the locked page. Only an eviction ended the deadlock | No fault |
| A new mapping after a rejoin failed with EIO while the old pages were being invalidated | A slow invalidation |
| A fold needs space, so a file with unfolded appends cannot be rewritten on a full volume | A full volume |

The last is a limit of copying folds. Because of it, runs on a small volume remove all files before
the check for leftover keys.

A profile with more writes and page faults found a starved append (1 of 2,500 seeds). The appender started shared append mode with each ticket, and the next
node in the queue closed the gate during its disk write. In `TestAppendIsNotStarvedByLockRequestsThatCloseItsGate` the append returned only when the other
writers stopped, after 29 s. A publication now takes the exclusive lock after three such conflicts, and the append takes 1.3 s. One conflict is not enough
reason, because each exclusive request closes the gate for all other appenders.

The same profile found a wrong size (1 of 5,000 seeds): with the store full, a lookup under a children lock omitted the node's own retained appends
(`TestLookupIncludesRetainedAppends`). Another seed had a hole punch that freed its whole chunks and then got `ENOSPC` for the copy of its last one.
That step is deliberate, and `fallocate` is not atomic, so the model now allows it on a small volume.

## The long run

100,000 seeds take 18 minutes on 8 cores.

| Commit | Seeds | Checked operations | Inconclusive | Violations |
|---|---|---|---|---|
| After the fixes above | 60,000 | 44,868,869 | 755 | 0 |
| efca76c | 100,000 | 74,784,308 | 1,309 | 5: an orphan key stayed. In the one that was traced, a truncation met the store's quota while it freed pages, and nothing tried again. Fixed in b664f6b |
| 2a813e7 | 100,000 | 74,789,604 | 1,276 | 0 |
| 37271ef | 40,000 | 30,004,462 | 572 | 0 |
| 0c20102 | 100,000 | 75,050,175 | 1,440 | 1, seed 92,000: `requireEmpty` confirms the target's entry with its listing, but not the source's, so a rename returned ENOTEMPTY after its source had moved into the target. Fixed in a2b766b |
| 06d297c | 100,000 | 75,051,821 | 1,438 | 0 |

## Removed mechanisms

`TestRemovedMechanismIsDetected` runs seeds until one fails, and requires that it passes with the
mechanism. The reply deadline acts in `fusefs`, whose unit test covers it with a real SIGSTOP.

| Switch | A failing seed at the time | Symptom |
|---|---|---|
| `skip-fence` | 61 | A disk write by a void incarnation |
| `skip-incarnation-guard` | 1 | A commit without the lease |
| `skip-recall-wait` | 4 | A publication conflicts under the exclusive lock |
| `skip-read-horizon` | 225 | An open file is reclaimed |
| `skip-watch-resync` | 1 | A recall is never served |
| `skip-outcome-resolution` | 10 | A hang |
| `skip-sync` | 1 | A checksum mismatch |

## Failures of the simulator itself

- Porcupine's search is exponential in concurrent writes with unknown outcomes, and its timeout never
  fires without preemption. With the collector off, two workers grew to 32 and 12 GB and stalled
  the machine. The search now has a step budget, and a worker a memory limit. A history that exceeds
  the budget is counted as inconclusive, and the test fails above 2% of seeds plus 10.
- The monitor decodes records with the product's code, so it could pause inside the store's mutex.
- Three checks rejected documented behavior. A truncation behind a hung disk gives `EIO` after 20 s (seed 6546 at bca7d039). A node with a
  retained store to a mapping is evicted (899 at d9044f4d), and cannot seek in that file (7816 at bca7d039). A first correction accepted the end
  of any incarnation with an unsaved store; the monitor now also requires retained writes at the commit that ends its lease.
- Store outages reached that truncation timeout too, so its exception for a hung disk is gone again. The timeout now applies only to a call that
  suspends writeback. Every truncation through FUSE does, and no simulated one.

## Not simulated

FUSE and the real kernel, the gRPC client, Raft, real fences, clocks that run at different rates,
corrupted blocks, store rollback, permissions and ACLs, and files or directories of more than a few
pages, for which `internal/vfs` has unit tests.
