Status: current.

# Records that do not decode

## Problem

Two nodes appended to a file of 2^62 − 25 bytes. Shared appends have no offset until they commit, so nothing checked the
limit. Their compaction stored a size that the decoder refuses, in the inode and in its entry, and one such entry failed the
directory's listing. `fsck --repair` removed both records and built a new inode around the remaining pages and appends, so the
next compaction did the same again.

## The limit

| Option | Verdict |
|---|---|
| Check the size in the append's commit | Needs a condition on all other appends, which ends their concurrency. Not built |
| Drop the excess at compaction | Loses acknowledged data. Not built |
| No shared append mode above 2^61 bytes | Chosen. Appends then take the lock and fail at the exact byte. The mode adds no holes, so it would take 2 EiB of data to cross the margin |

## The whole kind

Bounds in the encoders would repeat the decoders' rules and drift from them. The committer instead runs the decoders on each value,
in a mode that discards strings and lists. `BenchmarkCheckPublication` (inode, entry and allocation log) measured 0.48 µs and no
allocation on a loaded machine. A refusal fails only its own operation, with EIO.
