Status: built. `test/cmd/runtests` runs each top-level test in its own process, longest first, under one CPU budget.

# One process for each test

## Problem

`test/posix` took 1,771 s of its timeout of 1,800, because 88 of its 130 tests were serial. `t.Parallel` was no fix: a fork closes its copy of each
descriptor, and that FLUSH publishes another test's buffered writes. `test/promises` ran 128 tests in one process, so some could not fail.

## Options

| Option | Outcome |
|---|---|
| Eight shards of `go test -run` | Not built. Estimated at 220 s for `test/posix`, but tests of one shard still share a process |
| `runInOwnProcess` in each test | Not built. It edits every test, a new one can forget it, and no budget spans packages |
| A mount namespace for each test | Not built. Its copies of other mounts would keep their FUSE connections open |
| A runner | Chosen |

A subreaper is the parent of each test, so it accounts for the CPU time of detached daemons, and kills what a test leaves.
The budget is 5/8 of the CPUs, which leaves room for bursts and 25% steal time. That share is reasoned: no other was tried, and no run had that much steal.
The simulation, the guests and the linters have no real-time deadline to speak of, and run at nice 19 outside the budget.

## Measurements

All are from one 32-core VM, beside other builds and tests that often filled it by themselves.

| Run | Result |
|---|---|
| `runtests ./...` just after 0.5.0, with default costs, beside the guests | 1,303 tests in 496 s, with 8,084 s of CPU time. The only failures were two unlisted skips. The guests took 474 s |
| `.ci/run` at b2bb321 with a cold build cache and its Debian packages installed | The short tests took 90 s, the linters 165 s and the guests 394 s. All but two of 1,354 tests had ended after about 580 s. Those two hung, and 28 others failed, amid the changes for 0.6.0 |
| `go test -short ./...` on two cores, with a cold build cache and no C compiler | 257 s, and over 295 s on a full machine. Compiling, linking and vetting took 388 s of CPU time in a run on four cores |
| The same without the 11 slowest unit tests, and with the cluster's binary built without `testhooks` | 228 s. Three packages failed for unrelated reasons, one of them in its build |

## What went wrong

- A hung test held the second run until it was killed, so the timeout of a test went from 15 to 10 minutes. The longest that passed took 379 s.
- Costs that are recorded on a full machine understate a test's cores. `costs.txt` has the faster of the two runs for each test.
- Requiring each known bug to show found three tests that could not show theirs. E33 [never reached its scenario](../bugs/late-retry-test-blocks-itself.md), and E38 looked for a log message that had just been removed.
  E10 shows on Debian's 6.12 (2 of 2 runs), but not on a kernel whose wait for a page is killable (0 of 5).
- `go test ./internal/fusefs` failed 6 of 25 runs with `EBADF` on its test log. That looked like a double close in the product, but `strace` showed package `os`
  flushing the log from an isolated thread.

Subtests of one test still share a process, so a fork in one case of a `testfs.Suite` can flush another's files.

## The short tests after the speed work

Three cold runs of `go test -short ./...` on two cores, without a C compiler, passed while other work loaded the machine's remaining cores. There was no quiet run.

| Run | Time | CPU time | Load average at its end |
|---|---|---|---|
| At d81d8865 | 336 s | 592 s | 26, from 180 |
| Without three slow simulations of `vfs` | 304 s | 560 s | 37, from 137 |
| The same with `-vet=off` | 342 s | 565 s | 259 |

In a run on four cores, compiling took 349 s of 655 s of CPU time, linking 67 s and vetting 64 s. So omitting more tests gains little.
The load hid any gain of `-vet=off`, and the README does not use it.

## An oversubscribed host

CI failed 37 of 2,068 tests in 2,812 s, on a host that took about half of the CPU time. Five were simulations that reached their timeout at nice 19. Steal time depends on the machine's own load,
so work at a low priority does harm: it keeps every CPU busy, and the host ignores priorities. Busy loops for 3 s on 32 CPUs:

| Loops | 4 | 8 | 16 | 24 | 32 |
|---|---|---|---|---|---|
| Steal time in cores | 0.02 | 0.1 | 0.7 | 3.2 | 7.5 |
| Longest stop of a loop | 3 ms | 11 ms | 18 ms | 70 ms | 126 ms |

So the guests and linters now end before the other tests start, the simulations run last and one at a time, and the budget grows from 10 cores only while steal time is under 20% of the busy time.
The timeout for a hung guest went from 15 to 30 minutes of the host's time; the tests inside count instructions, and keep their limits.

The first limits were 8 cores and 10%. They took over 20 minutes on a moderately contended host, too close to CI's 90 on a bad one. Tests that wake often get steal time at any load: it was 44% for minutes
with 8 cores, and the random fault tests passed meanwhile.
