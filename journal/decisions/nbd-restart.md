Status: built. An unfenced incarnation outlasts a restart of its NBD servers. The server still stores nothing but the disk.

# Resuming after a restart of the NBD server

**Problem.** A server starts with every switch off, so its restart fenced all nodes: 89,625 failed writes on 48 machines. A client also took one refused connection for a restart.

| Option | Result |
|---|---|
| The server stores its switches and sessions | Not built. An exported block device has no room for them, so it needs a directory, and each fence then needs that to be writable. A rollback of the server's machine would bring back a switch that a fence has turned off since, and neither the server nor the paused victim could tell |
| The node calls `on` again | Not built. A node that pauses between its check and that call undoes its fence |
| The node proves to one server process that it is still a member | Chosen |

[restart.go](../../internal/disk/nbdclient/restart.go) has the steps. A fence deletes the alive key before its `off`. The node reads that key after it has learned the ID of the server process, and quotes the ID.
The server agrees only if it has not switched the export yet. So an `off` needs no storage to outlast a restart, and anything unknown stays off.

- **A recovery fences in another store,** and writes its stamp only afterwards. It now repeats the fences of NBD nodes after the stamp, which the node checks.
  At first it repeated every retained fence, and only then. A tester (a model) showed that a retired host without an export failed `snapshot restore`, and left the volume unmountable.
  It now omits the fences that a later generation has followed, and tries the others before the stamp too.
- **Another disk or stripe** has another label or volume ID. The node sends it nothing else, and waits for the right one.
- **An older copy** has the right label. Generation stamps cannot reveal it: they are on one stripe, and lag behind the store whenever writes fail.
  The client keeps a checksum of the first block of its last 64 writes to each stripe, and reads them back. A mismatch ends the incarnation if the node still has the area, or the file to which it has published that block still has it.
  At first only areas counted, and a tester (a model) showed that a streaming writer has released those. An `fsync` that commits before the check is not held back: its blocks were durable when it started.
  The last write alone would not do: it can be of zeros, and another node may have reused a block of a released area.
- **A power loss** loses no acknowledged write, because each is synchronous. The others are sent again.

## Costs and limits

- Each write request computes one CRC of 4 KiB, and a node remembers its last 16,384 published chunks in 640 KiB.
- A resume needs a quorum, and the stripes with the superblock and the stamps.
- While a server is down, reads wait for up to two minutes, where they failed after 10 s.
- An `off` by hand, without a fence in the store, does not outlast a restart. The node would have switched itself on again anyway, by a rejoin.
- Commands that write, stripes without labels, and nodes or servers of 0.6 do not resume.
- Saved data that an older copy lacks is gone, and fails its checksums.
