# Tuning the new request path

## Problem

With the event loop, the frame protocol and the prefetch, 48 mounts still saturated at 9,900 to 11,200 files/s, no higher than 0.3.0.
The leader's metrics showed why. It applied 440 groups a second, at 1.24 ms each, and then wrote some 30 responses on the same goroutine.
A write spent 6.1 ms in the leader, and 4.8 ms with the logs on tmpfs. 0.3.0 had left the socket writes to other goroutines.

## Method

Steal time moved throughput by 8 to 13% for each core, which hid every smaller effect in separate runs. So I built a binary that read its
constants from shared memory. During one closed-loop `bench publish`, a script drew a random combination every 280 ms, and counted files for the
last 200 ms. A regression of the logarithm of the rate on the settings and the steal time gave each effect. The first experiment counted only
renames, a tenth of the files, by mistake. The second had 5 cores of steal on average.

## Results

Change of files/s in percent, on 48 mounts. The standard error is 1.3 to 1.6 with 16 workers, and about 2 with 3 or 4.

| Setting | First: 16 workers | 3 | Second: 16 workers | 4 | Kept |
|---|---|---|---|---|---|
| Another goroutine sends the responses of a group of 3 or more | +10.6 | +20.1 | | | Yes |
| One goroutine for every 6 responses | +11.4 | +17.2 | | | No better |
| Only for groups over 24, against over 2 | | | -1.0 | -0.1 | No |
| A node flushes without waiting for other events | -4.0 | -6.5 | | | No |
| It waits up to 1,000 µs; 600 µs, instead of 200 | +3.4 | -4.2 | +2.6 | +2.3 | 600 |
| No parallel apply; three times the backlog for it | +5.0 | +0.8 | +0.5 | +0.7 | No: the first row made groups small |
| The peer's reader never applies | +2.2 | +1.3 | +1.8 | -4.3 | No |
| One commit in flight for each node, instead of two | +1.3 | -2.1 | -1.6 | -4.7 | No |
| Four; three | -4.5 | +9.9 | -3.7 | +3.8 | No |
| No deferral of the third replica's entries | | | -2.5 | +1.8 | No |
| No lookup prefetch | -0.3 | +1.5 | -1.8 | -0.9 | No |
| No polling in the node | -1.4 | -1.5 | | | No |
| 6 loops in the leader instead of 3, varied only between runs | | | +5.2 | +3.1 | On 20 cores or more |
| Nodes at nice -5 | -4.5 | -6.5 | | | No |
| Nodes at nice 5 | +4.2 | +1.8 | | | No |
| Nodes under `SCHED_BATCH` | +3.9 | +0.4 | +4.0 | +3.1 | No |

The last two stop a node from preempting its callers, so it handles more requests for each wake-up. On a machine whose cores all run jobs, I
expect each request to wait for a time slice instead. I did not measure that.

## What is left

A node's profile is flat, and half of it is system calls. A file takes 23 to 25 FUSE requests, against 20 in 0.3.0. Nine are GETATTR, mostly for the
kernel's permission checks of directories. Removing those is the largest remaining step. A number of commits in flight that falls with the load
would gain 4 to 10% below saturation.
