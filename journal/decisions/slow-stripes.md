Status: built. It has not run on separate machines.

# Large reads beside publishing, and slow disk servers

**Problem.** 48 machines published about 17,000 files/s alone, and 13,000 to 14,700 beside 2 GB/s of reads. One node's store reads waited 7.3 ms to be sent.

**Wrong guess: large replies delay small requests in the node's event loop.** That wait is the leader's [send interval](../pacing.md). At an equal publishing rate, the reads add an estimated 0.07 cores to a node process.

## An experiment on 48 machines

All nodes switched three factors at random every 2 s, under a saturated load beside the reads, with 40 million files. The table is a regression over the 29 intervals before the leader's handover,
with the nodes' steal time as a further variable. Latencies are those of the median node, and ± is one standard error.

| Variant | Files/s | FLUSH | Disk write |
|---|---|---|---|
| A fixed send interval of 4 ms | +6 ± 6% | −20 ± 15% | −14 ± 10% |
| The same with 8 ms | 0 ± 5% | −5 ± 13% | −6 ± 8% |
| Readahead in requests of 128 KiB, one at a time (commit "Read ahead in slices for a slow stream") | +3 ± 5% | −17 ± 11% | −15 ± 7% |
| Four groups of small writes in flight, not one | +2 ± 4% | −9 ± 10% | +15 ± 7% |

None of them changes the rate measurably, so the pacing stayed and the slices were removed. The run showed two other causes.

**The leader stayed on a slow host.** A short stall moved the role to a replica that then lost 65% of its CPU time, and the rate fell from 9,500 to 4,300 files/s for 45 s. Both others were within
their [demotion](slow-machines.md) of two minutes. That then started at 8 s, and doubled while it recurred. The rule is [replaced](leader-choice.md).

**Every writer passes through the slowest disk server.** At the peak, the hosts of the 12 servers withheld 0 to 62% of their time, and three of them 35% or more. Blocks are allocated in sequence, so a node reaches each stripe
within 3 MiB, and its one group in flight makes all later writes wait there. A writer's `close` averaged 76 ms, although a disk write averaged 16 and a commit 12.
That explains why four groups gained nothing: they all go to the same stripe. No metric has the latency of each server, so this is inferred.

## Options

| Option | Verdict |
|---|---|
| Repeat a late write on another stripe | On paper. The first copy can still land, so its blocks stay allocated, and each large write would cost twice |
| Let a server limit the unacknowledged bytes of all large replies | On paper. It does not help a server without CPU time, and the reads added only 5 ms to a write |
| Keep the slow blocks for the end of the area | On paper. The node would then write 10 MiB to that server in a row |
| **Skip the free blocks of a slow stripe** | Chosen. The later read of the file avoids that server too |
| **Two groups in flight, and a late one stops counting** | Chosen, for NBD only. Without it, the writes that could skip the stripe wait for the one that has found it slow |

A stripe is slow while its average read or write, or its silence, exceeds twice the median plus 4 ms. Skipped blocks stay free for the area's next owner. A nearly full volume skips none.

## Results

The rig with six disk servers and two nodes on four cores, at a load average of about 60. One server is stopped for 60 ms in each 100. `bench publish --rate 500`, three alternating runs, writer p99 in ms:

| Build | No stopped server | One stopped server |
|---|---|---|
| Before | 15; 7; 14 | 61; 59; 61 |
| Skipping alone | 8; 15; 23 | 53; 31; 50 |
| Both | 23; 11; 11 | 40; 9; 10 |

`bench stream --size 512MiB` on that rig, in MB/s, at a load average of 190:

| Build | No stopped server: write; read | One stopped server: write; read |
|---|---|---|
| Before | 297, 372, 346; 397, 573, 469 | 188, 212, 210; 233, 277, 270 |
| Skipping alone | 305, 407, 368; 473, 528, 518 | 358, 377, 264; 574, 515, 473 |

Without a stopped server, a node skipped 0 to 12% as much as it wrote, and 21 to 41% when the load saturated the cores. `leasefs_disk_skipped_bytes_total` counts that.
Reads of data that is already on a slow server still wait for it.

## At the peak on 48 machines

A server whose host withheld 60% of its time received a quarter of the bytes of an undisturbed one. Its TCP round trip was 32 ms against 9, delayed acknowledgements included, and its sockets had no unsent data.
So replies wait below the server, in the tunnel and for a CPU. A limit on all connections' unacknowledged bytes could not tell that queue from a slow node's, and was not built.

Four groups in flight were tried again, on two nodes side by side at 312 files/s each and 9 ms from the servers. The writer's p50 was 14.0, 14.8 and 14.6 ms against 16.3, 17.0 and 17.0, for 32 to 54% more writes and 8 to 12% more packets.
It stays at two, because slow hosts and their packets limit the peak.
