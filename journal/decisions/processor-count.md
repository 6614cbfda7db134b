Status: adopted. It replaces the rule in "More cores" of [event-loop](../event-loop.md). It has not run on separate machines.

# When a node leaves its one processor

## Problem

A node took all Go processors after 10 ms with 8 ms of CPU time. That was wrong in both directions.

- **Too early.** A burst sufficed, and on several processors each request wakes a second thread.
- **Never, on a slow host.** With `CONFIG_PARAVIRT_TIME_ACCOUNTING`, CPU time omits steal time. A loop that never slept on a virtual CPU with over 20% steal stayed below the threshold.
  On 48 machines, the node with 57% steal used 0.4 of its four cores.

Six nodes ran on four cores each of a quiet machine, with the store on eight others, everything on tmpfs, and `bench publish --workers 48`. Three runs with a fixed count:

| Files/s on each node | One processor: µs for each file | Writer p99, ms | Four: µs | Writer p99, ms |
|---|---|---|---|---|
| 400 | 1,725; 1,409; 1,481 | 25; 10; 11 | 2,692; 2,608; 2,612 | 8; 8; 8 |
| 600 | 1,598; 1,361; 1,451 | 181; 18; 48 | 2,480; 2,470; 2,433 | 11; 12; 10 |
| Saturated, files/s | 703; 806; 796 | | 1,304; 1,308; 1,398 | |

## Options

| Option | Result |
|---|---|
| Two processors as a middle step | 2,130 µs at 500 files/s, against 2,370 with four and 1,460 with one, in one run on a loaded machine |
| Scale CPU time by the steal time in `/proc/stat` | Not built. It counts steal time twice on a kernel without that option |
| Subtract a fixed cost for each context switch | Not built. 20 µs fits these machines only |
| Accumulate the loop's wall time above 80%, less its run delay from `schedstat`, up to 7 ms | Chosen. Alone, it slowed `dd` by about a third on a loaded machine: a stream's background work runs while the loop polls, which counts as idle |
| A polling loop needs no accumulation | Not kept. It would miss concurrent streams, for which the loop does not poll |
| Busy periods that carry 6 MiB need none | Chosen |

The return to one processor still uses CPU time, so a stolen node would return every 100 ms. An overload that recurs therefore keeps the processors twice as long each time, up to 2 s.

## Gains

The same setup, alternately. "Stopped" nodes got `SIGSTOP` for 3.3 of every 6 ms, which, like steal time, is neither CPU time nor run delay. It stops all threads at once, and no caller.

| Load on each node | Before: µs for each file | Writer p99, ms | After: µs | Writer p99, ms |
|---|---|---|---|---|
| 317 files/s | 1,742; 1,533 | 13; 9 | 1,499; 1,417 | 9; 8 |
| 400 | 2,253; 2,164 | 11; 10 | 1,574; 1,405 | 11; 9 |
| 500 | 2,602; 2,722 | 12; 15 | 1,657; 1,496 | 16; 13 |
| 317, stopped | 2,079; 2,123 | 455; 449 | 2,726; 2,487 | 30; 29 |
| Saturated, files/s | 1,244; 1,266 | | 1,263; 1,411 | |
| That, stopped | 516; 483 | | 592; 696 | |

"After" includes the [change of refreshes](cpu-time-of-a-file.md#after-060), worth 2%. In a third pair the host withheld 8 to 21 cores before, and 4 to 10 after, so it compares nothing: 317 files/s overloaded the old version, and had a p99 of 34 ms in the new one, or 410 when stopped.
`dd` with blocks of 64 KiB to 1 MiB and one to four streams had overlapping ranges. Single runs differed by up to 25% in either direction. One run of the new version was disturbed, and took up to 3.7 times as long.

The count affects only speed. 48 mounts on one machine gain nothing, because each uses a third of a core.
