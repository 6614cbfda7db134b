// Package snapshot creates, reads and deletes the snapshots of a volume. It needs only the key store.
//
// A snapshot is a compressed copy of the records of all linked files at one revision, and a hold on the
// blocks that they refer to. Data is never overwritten, so that preserves the files. The package has no locks.
//
// # Creation and deletion
//
// Creation writes a leased key, which each of its later writes requires, and streams a backup from the store's leader, at up to 48
// MiB/s. It writes the file records of that revision back as compressed segments, and their blocks as a hold for each area. That takes
// minutes, so meanwhile the coordinator saves each bitmap as a provisional hold before it changes it. Until the end, the snapshot
// therefore also holds the files that were written or deleted within a few seconds of its start.
//
// A claim of an area skips its held blocks. Bitmaps and logs still describe only the current files, so no file operation knows of
// snapshots. A deletion first marks the snapshot as incomplete, and the coordinator removes every incomplete snapshot that has no
// creator, about 5 s after that has died or been stopped.
//
// # Files that were being written
//
// After a restore, the files with lost writes can include one that was closed just at the snapshot, because the kernel reports the
// last close only after that call has returned. If the node fails between the two, that applies to each snapshot until it resumes, or
// until a live node has removed its keys after the fence.
package snapshot
