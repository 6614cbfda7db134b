Status: accepted.

# The position after an append

## Problem

Two nodes kept a file open with `O_WRONLY|O_APPEND`, and appended in turn under `flock`. The data was right, but the position after the write was wrong 99 times in 100.
Programs store that position in an index.

`fuse_direct_write_iter` calls `generic_write_checks`, which takes the position from the kernel's own size, and sends no request before that. The reply has only a count, which the kernel adds.
So no FUSE server can correct the position of a running append. It can only give the kernel the size earlier.

## Options

| Option | Verdict |
|---|---|
| Refresh the locked file at the grant of a lock | Misses a separate lock file |
| Refresh every appended file of the node | One store read for each job's log at each lock of SQLite |
| At an exclusive grant, refresh the files that the holder or an ancestor has opened | Built first, and removed in c0a7e33. Without a lock, the position omitted even saved appends (W16) |
| Read the size in each append, and restart the call if the kernel's is old | On paper. A store read and a `ptrace` stop for each `write` to a busy log, and `EINTR` under `strace` |
| Set the position through `pidfd_getfd` and `lseek` | On paper. Nothing orders that before the caller's next call |
| **Subscribe each descriptor that appends, as readers are** | Chosen. It needs no lock and no tracing, and an unlock already waits for subscribers |

Two more cases needed a rule:

- A descriptor that gets `O_APPEND` from `F_SETFL`, or uses `RWF_APPEND` at its position, subscribes at its first append. If the kernel's size was old, that one call restarts. A traced caller gets `EINTR`, without an effect.
  Subscribing every write-only descriptor would add a key to each `close` of the main job.
- If a refresh overlaps an append, the kernel keeps the larger of two sizes that each lack some bytes, and later positions are wrong too. Such an append repeats the refresh before its reply.

## Cost of notifying every appender

All mounts shared four cores of a busy machine, and `bench append --duration 2s` saturated them. The 16 mounts ran alternately three times, and the 48 once. No run had an error or a wrong answer.

| Load | 16 mounts, before | After | 48 mounts, before | After |
|---|---|---|---|---|
| `--sync fsync`, records/s | 3,504; 3,172; 4,223 | 326; 415; 393 | 5,831 | 151 |
| Its p50, ms | 18; 20; 15 | 194; 151; 155 | 28 | 1,155 |
| `--sync close`, records/s | 879; 871; 1,071 | 285; 408; 284 | 726 | 137 |
| `--sync none`, records/s | 105,578; 125,609; 158,051 | 45,786; 74,858; 79,865 | 110,192 | 3,244 |
| 30 times `echo x >> log` on each mount, s | 0.8; 0.6; 0.5 | 2.8; 2.2; 2.6 | 4.2 | 12.2 |
| 200 times on one mount, s | 0.9; 0.7; 0.6 | 0.8; 0.6; 0.6 | 0.8 | 0.8 |

Each saved append needs one notification and one acknowledgement for each other appender, so the work grows with the square of the node count. On 48 mounts, a node made 1,178 commits and 1,048 reads for its 36 appends.
A dead appender also delays the others' `fsync` and `close` until its fence, as a dead reader does.

| Attempt, one run each | Records/s with `fsync` |
|---|---|
| No repeated refresh after an overlap, which is incorrect; 16 mounts | 347, against 294 |
| Serve a log's notifications together, once in as many milliseconds as it has subscribers; 48 mounts | 191, against 151 and 184. The keys cost more than the refreshes |
| One acknowledgement for all senders, as a revision in the subscriber's key, which it renews every 10 ms (9ce9402, removed in 9d30166) | 584 on 48 mounts, and 636 on 16. With 1, 4 and 20 ms: 130, 265 and 510 on 48 |

I had expected that linear acknowledgement to restore the rate. It cannot: the kernel runs one `fsync` of a file at a time, and each still waits for a refresh and a commit of the slowest node.

## Only the last of overlapping saves notifies

No position is exact while another node has an unsaved append, so a notification at that time gains nothing. A node that only appends says so in its subscription key. Once it knows two others like it, each of its appends
also writes a key, usually in the commit that registers the appender, and the publication deletes that. A save that sees two such keys of other nodes skips the append-only subscribers. Each of those nodes makes the same test
after its own commit, so the last one notifies everybody and refreshes its own kernel. Readers, and all changes but appends, are never skipped.

A node with such a key can die. So append-only subscribers also refresh a shared log in each maintenance pass, and the keys of silent members do not count. A background publication of appends no longer notifies while the file is open.
The key is not the appender key, because a second write of that would count as a renewal.

48 mounts on four cores, three alternating runs with `--warmup 2s --duration 3s`. The baseline is the same commit, cedd4a1, without subscriptions of appenders.

| Load | Baseline | Now |
|---|---|---|
| `--sync fsync`, records/s | 5,743; 4,928; 4,463 | 3,838; 3,807; 2,959 |
| Its p99, ms | 135; 155; 186 | 211; 233; 301 |
| `--sync none`, records/s | 104,014; 80,458; 80,070 | 78,052; 90,987; 77,173 |
| 30 times `echo x >> log` on each mount, s | 1.2; 1.7; 1.7 | 8.0; 7.4; 7.8 |
| `--sync close`, records/s, one run of 4 s | 423 | 135 |

A log that is reopened for each record gains least. Its appends are a small part of the time, so about one save in seven still notified 47 nodes. A random pause and a second read before such a round gave 2,914 against 2,449 records/s with `fsync`,
and 167 against 135 with `close`, in one run each, and was not kept.

## The start of a busy log

On 48 mounts `bench append` had a p99.9 of up to 1.6 s, and `echo x >> log` was five times slower than on 0.5.0. My guess was a feedback loop: a node that notifies has no key, so the saves beside it
find no delegates and notify too. That exists, but was the smaller part. A log of each round showed 690 notifications of subscribers, and 7,253 of former lease holders. All 48 nodes had looked the file up
under a read lease, the store reports those holders once to each writer, and a delegated round notified every holder that it did not cover. Goroutine dumps showed a third cause: 39 opens in the inode's queue,
each for a commit of its entry that another node's commit had made needless.

| Change | Why it is safe |
|---|---|
| A save without delegates writes its key again, waits as long as its last round took, and repeats its test once (`postponement.go`) | Its append is unsaved until the call returns. A log with fewer than 7 appenders, or without a recent overlap, never waits |
| A delegated round skips a former holder that has an append-only key | From the planning of such a key until the end of its deletion, that node defers no subscription. A round for all members skips nobody |
| An edit for the state of the writers tests again whether it is due, and a failed commit no longer makes the removal of an entry due | Under the inode's mutex the remembered record has all commits of this node |

48 mounts on four cores, at a load average of 60 to 185, one run each. The counts are for one record, and the times vary by a factor of two.

| Build | `echo`: s; commits; watch events | `--sync close`: records/s; watch events | `--sync fsync`: p99.9 in ms; watch events |
|---|---|---|---|
| 0.5.0 | 4.7; 22.5; 53.8 | 951; 7.6 | 481; 0.48 |
| Before | 6.3; 13.0; 18.5 | 204; 9.8 | 393; 0.54 |
| The first change alone | 5.2; 10.5; 12.8 | 184; 9.7 | 2,572; 0.54 |
| All three; the last two were not measured apart | 2.9; 4.5; 0.58 | 357; 0.40 | 518; 0.04 |

Not built: counting a node as a delegate during its round, which needs a second round for the appends that it has let pass. A version in the append-only key fails as the proof, because each compaction changes it.

## The rest of the gap to 0.5.0

| Cause | Change | By itself |
|---|---|---|
| A `close` read the mount table for each descriptor with the log's inode number: 28% of the nodes' CPU time | It reads the table once | `--sync close`: 442 and 449, then 682 records/s in one run |
| Each save read all subscriptions and unsaved appends after its commit | With about a dozen delegates or more, conditions of the commit prove the delegation (`lock/delegates.go`). A false one costs a second commit | 0.46 store reads for each record, against 1.3. No gain in rate was measurable: 2,307; 2,386; 2,358 against 1,279; 2,710; 2,551 |
| Each compaction marked the kernel's size as stale, so nearly every reopen refreshed it | Not on a node that only appends | `--sync close`: 840; 763; 709 against 461; 543; 442 |

Those runs had 32 mounts on four cores, at a load average of 100 to 240. With all three, on 48 mounts and 32 cores that ran nothing else, records/s in three alternating runs:

| Load | 0.5.0 | Now |
|---|---|---|
| `--sync fsync` | 10,244; 5,181; 10,553 | 3,672 (with much steal time); 10,618; 11,036 |
| `--sync close` | 6,303; 5,558; 8,730 | 2,537; 2,333; 3,534 |

**The second was still at 0.4 times.** Its four writers on each mount are threads of one process, so each `close` [searches](cost-of-the-last-close.md) all descriptors and tells its own from three others of the same file. That is the largest
single item of a flat profile, at 20% with its probes. With `--workers 1`, on the 32 mounts, the rate is 636; 724; 685 against 306; 334; 361.

## A log that is reopened for each record

With `--sync close` on 48 mounts, 0.6.0 and 7b06ac36 were alike: 3.1 commits, 6 reads and 6.2 to 6.8 ms of node CPU time for each record on three cores, against 5.8, 6.4 and 3.2 ms for 0.5.0.
So the new order of appends was not the cause, and neither was the store. Counts by call stack showed these:

| Cause, for each record | Change | Why it stays exact | Gain |
|---|---|---|---|
| 0.66 refreshes of the kernel's size, half on an isolated thread. Each made the next open, lookup and append start another | **A node whose own save was delegated skips them** (`delegated_refresh.go`) | Two delegates owe it a notification, and no position is promised before that. The proof ends with any refresh, with the subscription key, and after 250 ms, when the maintenance pass takes over | 0.10 and 0.20 refreshes, on 32 mounts |
| 0.14 edits of the inode's record: a close stored the entry of a handle whose open was still writing the appender key | **That entry is not due during the open** | The open tests it again before it returns | Conflicts fell from 0.12 to 0.03 |
| 0.09 subscriptions in `echo x >> log`, because a kept one ended every 250 ms | **Each close extends an append-only key** | It still ends 250 ms after the last close | Under 0.04 |
| One search for the last close, half of them with probes | **No search while another handle of the node is unfinished** (`completeness/deferred_close.go`) | See below | 0.33 searches, and no probes |
| Overlapping rounds found no delegates, so none was postponed | **Two refreshes during a round count as an overlap** | It only predicts | 10 mounts with rotation: 1.9 watch events against 5.2 |

Records/s on 48 mounts and 32 cores, alternately. The parentheses have the seconds of steal time in that run. No run had an error or a wrong answer.

| Series | Load | Old | New |
|---|---|---|---|
| The first three changes, against 7b06ac36 | `--sync close` | 948 (102); 2,070 (45); 3,315 (7) | 5,368 (19); 4,996 (24); 1,102 (100) |
| The deferred close by itself | `--sync close` | 5,161 (20); 5,598 (14); 4,067 (47) | 9,318 (1); 7,624 (10); 5,946 (38) |
| 0.5.0 beside that series | `--sync close` | 7,062 (10); 7,910 (7); 7,676 (2) | |
| All, against 0.5.0 | `--sync close` | 6,272 (12); 7,176 (17); 9,076 (2); 7,128 (17) | 9,310 (7); 8,666 (18); 9,510 (10); 11,950 (0) |
| | `--sync fsync` | 10,017 (4); 8,243 (13); 8,579 (13); 10,159 (4) | 8,952 (9); 8,755 (10); 10,282 (1); 9,926 (1) |
| | 100 times `echo x >> log` on each mount | 3,926 (3); 4,001 (2); 4,339 (0); 4,194 (0) | 4,079 (1); 3,435 (5); 3,665 (1); 4,723 (0) |

A record with `--sync close` now takes 1.3 commits, 2.3 reads and 1.6 to 1.9 ms of CPU time in nodes and replicas, against at least 3.1, 2.5 and 1.8 ms. `echo` stays at 0.94 of 0.5.0's median: it has three commits in a row,
for the mark at the open, the unsaved append and the publication. As the first load of a new cluster, `--sync close` had a p99 of 133 to 159 ms against 37 to 111; the cause is not established.

### The deferred close

One appender key stands for all handles of a node, so the answer matters only once the last unfinished one is finished. A deferred close counts as not the last, and its RELEASE corrects that.
The call that finishes the last other handle waits for that RELEASE before its commit. After 250 ms it leaves the handle unfinished, as any doubt of the search does, so only the kernel's proof removes a mark.

| Condition | Reason |
|---|---|
| The call is `close(2)` | An exit, `execve` or `close_range` sends its RELEASE requests only after its last FLUSH, which would wait for them |
| The opener's process closes, and has no new descendant | The search would have recorded those holders for later closes |
| It is the handle's first close, after a write | A shell's other closes are rarely the last, and would cost the 250 ms |
| The node's last round found 8 delegates | See the wrong guess below |

| Alternative | Verdict |
|---|---|
| Take each close of a log for the last | Rejected: `(a; b) >> log` would lose its mark between the programs |
| Hold each such close with `ptrace`, as beside a large table | Node CPU time on three busy cores: 7.8 and 6.6 ms, against 9.1 and 7.8 with the search, and 5.3 and 3.1 without either |
| Search later, on behalf of the closer | On paper. Its thread can be exiting or in `execve` by then, and a probe under `fsync` needs the kernel's lock of the file |
| Also try to defer after a previous success, without another handle | 0.29 searches against 0.33, and a second commit for each miss. Not kept |

**Wrong guess: a faster close cannot hurt.** On 10 mounts with rotation, the rate fell from 805 to 437 and 265 records/s, with 5.2 watch events for each record against 0.4. The search had kept appends unsaved, and those are the delegates.
The better postponement recovered about half, so a close is deferred only beside spare delegates. The counts on 10 mounts are then as without it.

Not built: delegating to two later appends of other nodes instead of a key. It would replace the second commit of `echo` with a read.

## Why concurrent appends stay in W16

The functions are those of Linux 6.12.124. `TestPositionAfterSimultaneousAppends` shows the same on 7.3.

`ksys_write` stores the position that `fuse_direct_write_iter` leaves in `ki_pos`. That function takes the inode's lock, and `generic_write_checks` sets `ki_pos` to the kernel's own size, before any request. `fuse_direct_io`
adds only the reply's count. So two nodes whose kernels have size S can both be past that point before either server knows of a write. Both positions are then S plus their length, and one record is not there.

| Mechanism | Why it fails |
|---|---|
| The reply | It has only a count, which is also the call's result. `fuse_send_write` rejects one above the request's length |
| An error | `fuse_dev_do_write` rejects the restart codes, and no `write` is retried after `ESTALE`. The program would see it, and stdio drops the record |
| `NOTIFY_STORE`, `NOTIFY_INVAL_INODE`, a `stat` | They change the size, which the running call has already read. Sending them earlier needs a request that does not exist |
| Open flags | Without `FOPEN_DIRECT_IO`, `fuse_cache_write_iter` reads the attributes first only with the writeback cache, under which the kernel ignores the server's size. `FOPEN_STREAM` makes `lseek` fail for every appender |
| `/proc`, `pidfd_getfd` | `fdinfo` is read-only. An `lseek` through a copy of the descriptor is not ordered before the caller's next call |
| A signal | It cannot repeat or change a call that has written |
| `ptrace` | It can restart the loser, if each append also takes the exclusive lock. It fails for a traced caller and for io_uring, which leaves them an error in each race |

A truncation that overlaps an append is like a second append:
`fuse_write_update_attr` raises the size to the old offset's end after the reply, and the next call can read that before any refresh.

## Why unsaved appends in turn stay in W16

Three nodes that append strictly in turn without `fsync` get wrong positions too. FUSE does not force that, but the brief does. The next appender's kernel must have the size before its `write` starts, and no request announces that call.
Nodes communicate only through the store, and a writer cannot know whether another is next. So for exact positions, each `write` to a file that another node has open for appending must commit before it returns, and wait for that node's acknowledgement.

That is at least one commit for each alternation between nodes. The 48 mounts above take about 80,000 unsynced appends a second, which is four times the 20,000 transactions of the brief's store, before any acknowledgement.
With a save for each append, they reached 151 a second if each notified, and at most 3,838 otherwise. That is the flush storm on a hot log that the brief forbids. Promise 2 starts at `fsync` or `close`, and an unlock saves too.
