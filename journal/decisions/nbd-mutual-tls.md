Status: built. Closes L37. nbdkit and the relay have since been [replaced](nbd-server.md).

# Mutual TLS for the NBD server

**Problem.** Whoever reached an export could read the disk, write it while that name was on, and replace the connection of a node that was off. The fence secret travelled in clear text.

One connection over loopback, with client and server on the same 4 cores of a shared Xeon VM, and a 256 MiB file in the page cache. Each case ran for 2 s through `disk.Device`, with 4 threads for 1 MiB
and one for 4 KiB. The first two rows alternated, with at most 20 ms of steal in a run; the third ran afterwards. Other programs used the disk, so the writes are noisy.

| Server | 1 MiB reads, MB/s | 4 KiB read, µs | 1 MiB writes, MB/s | 4 KiB write, µs |
|---|---|---|---|---|
| No TLS | 1,635; 1,583; 1,473 | 57; 55; 55 | 246; 338; 280 | 511; 522; 707 |
| **TLS ends in leasefs, which relays to nbdkit** | 758; 905; 864 | 190; 208; 168 | 242; 237; 210 | 696; 607; 783 |
| TLS ends in nbdkit (`--tls=require --tls-verify-peer`), started by hand | 820; 968; 862 | 74; 72; 66 | 243; 242; 219 | 605; 598; 978 |

Encryption costs 45% of one connection's read rate either way. The relay adds about 0.12 ms to a request, beside a round trip of 2 ms between the machines that were measured.
It was chosen because the server must end the previous connection before it serves the next. With TLS in nbdkit it would do so before the authentication, and anyone could disconnect
a node that is off, or occupy the export of one that is on. Nothing was measured between machines.

| Other option | Why not |
|---|---|
| A pre-shared key | Go's `crypto/tls` has no external PSK |
| TLS from the first byte | `NBD_OPT_STARTTLS` costs 40 lines, and standard clients work: the tests use nbdkit's |
| The `--tls-*` flags | They also switch the store's connections to TLS, and etcd may have another authority. The disk's URL names the certificate instead |
| Keep the secret too | It is one more file for the same set of machines |
| Tie each export to its node's name | Any member may fence any other, and change the whole store |
