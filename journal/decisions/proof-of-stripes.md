Status: adopted. It replaces the sample of 64 chunks.

# Unlabeled stripes need a proof from the file data

## Problem

Striped volumes of 0.4.0 have no labels, and many never get them: they end in the last row, or a backup may use the next one. 0.5.0 decided from
a vote among 64 chunks. Four rounds of fixes (`bugs/damage-taken-for-other-stripes.md` and its links) left wrong layouts that mounted (L26, L27), and damaged
volumes that could never be opened (E8). The vote tried to tell a damaged stripe from a wrong one. That is impossible: a lost stripe and a server with a blank
file as its `--disk` have the same bytes.

## Rule

A stripe passes if all its chunks are intact, or if one chunk proves it. Otherwise every command refuses, until `migrate --stripes --accept-data-loss`.

- A proof is intact, not all zeros, within one unit, and not intact at the same offset of another stripe. After an exchange the original would be there.
- The first verification also proves the count. Its chunk must have a checksum with one location in the whole volume, and lie beyond the first row.
  Unit u has the same location under two counts only if it is in row 0 of both.
- The count is then stored. The order cannot be, so each command and each join proves it again, and stops at the first proof of each stripe.
  The join was a further case: a mounted node reconnected to exchanged servers without any check.
- An acceptance covers the failed stripes for the files that exist at that time. Later files protect those stripes again.

## Options

| Option | Result |
|---|---|
| Verify once and store the layout, as first planned | Misses an exchange after the migration, which is L26 |
| Require the migration command before a mount | Not needed. The first command verifies by itself; the command only avoids the mount's timeout of one minute |
| Any intact chunk as a proof of the count | Wrong for aligned copies of one file, which match at shifted locations. A search until the first match would find them |
| Labels in allocated blocks, or in the last row | A full volume has no such blocks, and another backup may use them |
| The result in the volume record | A write of that record hides a restore that is not recovered yet, so the result has its own key |
| An acceptance up to a revision | A `chmod` of a damaged file would undo it, and `migrate` changes revisions. Inode numbers have neither problem |

## Costs and limits

- The first verification scans all records once, with at most 32,768 checksums in memory. It was not timed on a large volume.
- A stripe without a proof is read completely, which takes long only if nearly all its content is repeated.
- A volume with a lost stripe now needs the acceptance; 0.5.0 opened most. Two tests changed accordingly.
- Data that is added to an older file after an acceptance is not required to be intact on an accepted stripe.

## Evidence

The program of e4d441f wrote 20 files to six stripes without room for labels. This one refused the mount with the last two exchanged. In the right order it mounted without a migration step, and all 20 files were intact.
