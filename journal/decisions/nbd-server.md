Status: built. It has [run on separate machines](network-commit.md#on-48-machines), before the changes under [Wake-ups](#wake-ups).

# The NBD server does its own I/O

**Problem.** A connection served one request at a time, because nbdkit's threads [consumed each other's write errors](../bugs/nbd-confirms-failed-writes.md). A small read waited for every
large read before it. The [relay](nbd-mutual-tls.md) added two wake-ups to each request, and made a system call for each TLS record of 16 KiB.

| Option | Why not |
|---|---|
| nbdkit with threads, and a relay that watches for writeback errors and then drops the link | Not built. It needs a second mode after an error, and replies keep their order |
| A second connection for large reads | Not built. Writes stay serial, and a session would have two links to fence and resume |
| `pojntfx/go-nbd`, `Merovius/nbd` | The versions that were read serve one request at a time and ignore FUA. Others were not examined. The server already negotiated TLS and sessions itself |
| **Package `nbdserver`** | Chosen. The block files, control sockets, child processes and relay are gone |

- Each running write has an `O_DSYNC` description to itself. After a failure all older descriptions are closed, or each would report that failure once more for an unrelated write.
- The switch is a read-write mutex that a write holds from its check to the end of its system call.
- Large reads take a lock of their own before the socket's, and the kernel keeps at most 64 KiB unsent. Another reply therefore waits for one stripe unit, and for what is already in the network.
- Limits on running requests are for the whole server, since each has a thread while the disk stalls.
- Standard clients lose `TRIM`, `WRITE_ZEROES`, structured replies and the list of exports. The fence tests still use nbdkit's client.

One connection over loopback, with client and server on the same four cores, and a file of 128 MiB on ext4. Three alternating runs of 1 s for each case, at a load average of 70 on 32 cores; the third pair was disturbed.

| | nbdkit | `nbdserver` |
|---|---|---|
| 4 KiB read, median µs | 212; 195; 222 | 132; 115; 50 |
| The same beside eight threads with 1 MiB reads | 7,765; 9,044; 19,247 | 413; 358; 1,884 |
| 32 KiB writes/s of 16 threads | 2,995; 2,730; 2,593 | 8,675; 10,749; 3,097 |
| 1 MiB writes of four threads, MiB/s | 368; 319; 87 | 548; 682; 211 |
| 1 MiB reads of four threads, MiB/s | 962; 1,060; 624 | 845; 968; 371 |

**One connection's large reads are slower,** by 9 to 12% in the quiet pairs. The likely cause is that a reply is encrypted only after the previous one has entered the socket. They cost the client less: 694 to 953 µs of CPU for each MiB, against 1,132 to 1,235.
Reading 128 KiB of ciphertext at a time in the client gave 816 to 984, and was not kept. A client still sends small requests behind its large writes.

`TestNBDFenceDrainsRunningWrite` fails if a write releases the switch early, and `TestNBDServerConfirmsNoFailedWrite` if writes share a description.

## Wake-ups

At the peak on 48 machines a server used 0.8 cores, and its host withheld 1 to 60% of the time, so a wake-up could take milliseconds. A request woke 4.4 threads: the receiver, a second one for its goroutine,
the runtime's monitor, and the writer after each disk request.

Servers side by side on four shared cores and ext4, each with eight connections and Poisson arrivals of 650 small writes and 1,250 small reads a second. Each figure is relative to the unchanged server in the same run.

| Change | CPU time | Wake-ups |
|---|---|---|
| Socket calls that the runtime does not see; writes only | −1; −4% | −1; −3% |
| And a write releases its processor at once; writes only | −17; −17% | −30; −26% |
| Those socket calls, and the receiver answers a cached small read; reads only | −34; −31% | −62; −53% |
| All three | −18; −20; −18% | −30; −31; −34% |
| The same beside 650 reads of 256 KiB a second | −8; −8% | −12; −8% |

The median small read fell by 11 to 13%, and that of a write did not change. One connection's 1 MiB writes ran at 243 to 626 MiB/s against 333 to 500, and its reads at 354 to 738 against 378 to 710, in six alternating runs.

**The cached read is removed; 09cb8b43 has it.** Only the second row remains. It was a raw `preadv2` with `RWF_NOWAIT`, after a `cachestat` that found every page. But a marked page still starts readahead, which waits if the device's queue is full.
A tester (a model) froze the disk, and the next garbage collection then stopped the whole server with its fence port, in 3 of 3 runs.

| Not kept | Result |
|---|---|
| Large cached reads in raw calls too | 5% less CPU time. But a cold stream meets a marked page in every readahead window |
| Large reads that release the processor at once | No change |
| The client reads 288 KiB of ciphertext at a time, in place of two records | A node that reads 42 MB/s used 103, 90 and 89 ms/s against 102, 96 and 81 |
| And `SO_RCVLOWAT` for the rest of a large reply | 103, 91 and 86, with as many wake-ups and packets |
| The server fills the holes of a sparse file ahead of the writes | On paper. A first write of 32 KiB took 616 µs against 366 on ext4 without a journal, and 1,288 against 447 with one; `fallocate` gains nothing. That is about 1% of a file's time, and a fill doubles the bytes, so the manual advises a written file |

A node's 2 to 3 ms for each MiB of large reads are 18% the copy to the caller, 16% AES-GCM, 12% `recvfrom`, 9% `epoll`, 7% other copies and 5% the checksum. In all, the disk path is about a fifth of a node's CPU time at the peak.
