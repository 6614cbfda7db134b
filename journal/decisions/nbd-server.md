Status: built. It has [run on separate machines](network-commit.md#on-48-machines), but was not measured alone there.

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
