Status: adopted. L36 stays open for the records that it does not recognize.

# After a restore, an old chunk with a self-checked page is unreadable until accepted

## Problem

Chunks of 0.4 and earlier have a CRC32C, to which a page that ends in its own CRC32C contributes nothing. After a restore of the store, such a file returned
the pages of another that had reused its blocks (L36). `bugs/b32-crc-of-self-checked-pages.md` proves that no reader can tell the two cases apart, so the read must fail in both.

## Options

| Option | Result |
|---|---|
| `recover` marks each file whose checksum is one of the constants of whole self-checked chunks, as first planned | Misses a chunk that also has a header or zero pages, and the files of snapshots. It needs a scan of all records |
| `recover` reads all data and marks files | Complete for live files, but adds a read of the whole disk to each recovery |
| Refuse all old chunks after a restore | No backup of 0.4 would be usable |
| The read refuses | Chosen. A recovery that finds lost commits sets one flag. `chunkio.Read` then refuses an old chunk with such a page, for mounts, snapshot mounts, `scrub` and `fsck` alike |

## Costs and limits

- The acceptance is for the whole volume: `recover --accept-data-loss`. Remove or replace the files in doubt first.
- After a restore, each read of an old chunk computes nine more checksums of it. Other volumes and new chunks pay nothing.
- A chunk of 64 KiB has 255 candidate pages and two residues, so random data matches with a probability of 1.2e-7. That is about 32 falsely refused chunks in 16 TiB, by calculation.
- Pages with another seed or alignment are not recognized. Two files with such records at the same offsets collide every time, which an expected failure shows.
  Only refusing all old chunks would close that, because the seed can differ for each record.
- A recovery by 0.5.0 or earlier set no flag.
