Status: current.

# Stalls of the read horizon

## Problem

An `open(O_CREAT)` lost its race against a `mkfifo` and blocked in the kernel's retry, and no node could reuse space. In one fault run,
writes also hung for over 100 s with a stalled horizon after the last fault.

An open file holds the horizon until a pin replaces the hold. The pin read the inode and was conditional on it.

| Holder | Waits for | Finding |
|---|---|---|
| Handle of a failed deferred create | Its pin, which finds no inode, or the RELEASE after `open` returns | Stalled. If the retry waits for the winner's lock and the winner waits for space, this is a deadlock that no eviction ends. A test reproduces it with the fault run's log line; that it caused that run's hang is an inference |
| Handle of an unlinked file that another node keeps changing | A pin that conflicts each time | Stalled |
| Handle of a corrupt inode | A pin whose read fails | Stalled |
| An open that pins at once | The same conflicts | Its hold protected nothing, and is removed |
| An open that began in a lost session | | By reading only: it could make the next session's hold be released on the old horizon |
| Reads, readahead, page fills, append compaction | The store and the disk | No program can prolong them |

## Options

Releasing the hold when a create fails fixes only the first row. A timeout on holds would free blocks under a slow reader.

Chosen: a pin that replaces a hold needs neither a read nor a condition. The hold predates any orphan key of the inode, so
reclamation cannot have begun, and the commit keeps a second reference to it. A pin of an absent inode is harmless.

The simulation now keeps handles of failed creates open, requires that horizons advance, and writes near the size limit. With this
fix and that of the size limit both removed, 75 of 1,000 seeds failed, 62 of them on a stalled horizon.
