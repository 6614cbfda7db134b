Status: current.

# Locks and the commit protocol

## Outcomes of a batch

A batch has one nested transaction for each operation, so that a contended operation fails alone. After a
lost reply, the sequence key says whether the batch committed, but not which operations did.

| Option | Cost |
|---|---|
| Each operation writes a marker when it succeeds | One more key write for each operation |
| Read back each operation's keys | Proves nothing: another node may have changed them since |
| **Each operation writes a marker when it fails** | Nothing in the common case; about 0.2% of operations fail in `bench publish` |

Sending the same batch again is the competing update that settles it. Operations return no data for that
reason: data from a lost reply could not be recovered.

etcd applies the transaction that exceeds its quota and still answers with an error. That error is
therefore settled by a read, which is sound only if no earlier attempt is unanswered; otherwise the
incarnation ends.

## The exclusive lock is a field

A new file's inode is written at create and at close anyway, so a `Writer` field costs no key, and an
unlocked reader sees it in the same read. Shared locks are keys, because 48 nodes would conflict on a
field.

Only buffered writes need the exclusive lock. Renames, unlinks and `chmod` are conditional on the inode's
revision and on an empty range of lock keys, and take no lock at all.

Dropping the exclusive lock altogether, and merging buffered writes into whatever version is current at
close, was rejected: it publishes states that no writer ever had.

## Waiters poll

A holder is told of a recall by its watch. A waiter polls the queue, at an interval that grows with its
position. Wake-up keys would save some reads, but need a second path for every lost event and dead
waiter, which polling has for free.

## The inode's copy in its entry

A lookup needs the inode's real owner and mode, because the kernel uses them for `chmod`, sticky
directories and protected links without asking again. Two dependent reads would hold the directory's lock
twice as long.

| Option | Verdict |
|---|---|
| Keep the record only in the entry | Hard links, orphans and open files need a second home for it |
| Derive part of the inode number from a hash of the name | Needs 96-bit numbers and a range read for each lookup |
| **Copy the record into the entry, in the one function that writes inodes** | One more key write at close. Files with several links, or large records, have no copy |

## Node ids

FUSE node ids are inode numbers, and an inode number is the incarnation and a counter, so creating a file
needs no shared counter. The node keeps no state for inodes that the kernel merely remembers, which bounds
its memory whatever the kernel caches. Moved directories later needed second ids; see
[posix-tests.md](posix-tests.md) and [history-checker.md](history-checker.md).

## Shared append without a lock

The first design gave each appender an append lock. An append has no position until it commits, so there is
nothing to recall: one gate key that every append requires does the same job. Whoever needs the file
deletes the gate and folds what is left.

## A close that released another descriptor's lock

A fault run with bursts of lock calls found two holders of one exclusive OFD lock, without any fault. The kernel names the owner
of a flock or OFD lock by the address of the open file. The next open reuses that address, RELEASE is asynchronous, and the
node released by owner.

| Option | Outcome |
|---|---|
| Use the file handle as the owner | Rejected: a request does not tell an OFD lock from an fcntl lock, whose owner spans handles |
| Finish earlier RELEASE requests first | Rejected: the kernel can hold one back behind other background requests |
| Move the range to the new handle when its request arrives | Rejected: a blocked upgrade would keep the closed file's shared lock, and two nodes could deadlock |
| Each handle records its ranges, atomically with the grant | Chosen |

## A page fault that queued behind its own recall

One of 100,000 simulation seeds evicted a healthy node. It held the shared lock of a mapped file, and an open for writing was
dropping the pages. A page fault saw the new writer and queued for the exclusive lock behind another node, with its page locked.
A fill now stays under the shared lock for as long as that lock has pages, and the open returns only after its release.
