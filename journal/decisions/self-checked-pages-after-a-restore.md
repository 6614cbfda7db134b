Status: adopted. It closes L36.

# After a restore, an old chunk is unreadable until accepted

## Problem

Chunks of 0.4 and earlier have a CRC32C, to which a record that ends in its own CRC32C contributes nothing. After a restore of the store, such a file returned
the pages of another that had reused its blocks (L36). `bugs/b32-crc-of-self-checked-pages.md` proves that no reader can tell the two cases apart, so the read must fail in both.

## Options

| Option | Result |
|---|---|
| `recover` marks each file whose checksum is one of the constants of whole self-checked chunks, as first planned | Misses a chunk that also has a header or zero pages, and the files of snapshots. It needs a scan of all records |
| `recover` reads all data and marks files | Complete for live files, but adds a read of the whole disk to each recovery |
| The read refuses an old chunk that has an aligned self-checked page (df58b97) | Built, then removed. It cost nine more checksums a read, and missed other offsets and seeds: a test with a 6-byte header collided every time. The seed can differ for each record, so no pattern is complete |
| **The read refuses every old chunk** | Chosen. It was first rejected because no backup of 0.4 would be usable, but one command accepts the data. `recover` sets one flag, and `chunkio.Read` refuses for mounts, snapshot mounts, `scrub` and `fsck` alike |

## When the flag is set

`membership.MayHaveLostWrites` decides. A backup is proven complete if it has format 3 or later, has no members, and its generation equals the disk's stamp:
whoever joins writes a stamp before any data. A member of the backup can write between two stamps, and 0.4 wrote data although its stamp had failed, so neither is covered.
Replicas that all started from copies with members also set the flag, which the first version missed when the stamp was not ahead.

## Costs and limits

- The acceptance is for the whole volume: `recover --accept-data-loss`. Until then, files in doubt can fill the report's limit and hide certain damage, so that run takes `--checksums` too.
- A backup of 0.4 always needs the acceptance.
- A recovery by 0.5.0 or earlier set no flag. That is past damage, and the changelog warns of it.
