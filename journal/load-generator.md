Status: current.

# The load generator

## Problem

`bench publish` shares 32 cores with 48 daemons and the key store at up to 30,000 files/s. Its CPU
comes out of the system under test, and its scheduling decides whether the latency is honest.

## Decisions

**No dispatcher.** A dispatcher with a queue costs a thread hand-off per file and grows under
overload. Instead, each idle worker draws its mount's next arrival and sleeps until then in
`nanosleep`. A late draw is the queueing delay, so latency from the scheduled time needs no queue.
Measured: 1.35 context switches per file, sysmon included, and a start delay of 0.11 ms at the median.

**A fixed reader for each worker.** With a random reader per file, a paused node would collect every
worker of every mount within seconds, and the other nodes' p99 would measure the generator. Skipping
busy readers would hide latency. With fixed pairs, the paused node blocks about one worker per mount.

**`Syscall` with GOMAXPROCS at 128.** A thread that returns from a call finds an idle processor and
continues. `RawSyscall` was rejected from the runtime's source, without a measurement: a call blocked
on a hung mount would block garbage collection and so the whole process, and sysmon would still
request a preemption of each worker every 10 ms.

**Content as windows into a pool**, so that no byte is generated or copied. The cost is that a wrong
block passes with probability 2^-23.

## Measurements

32-core VM shared with other jobs; 48 mounts that are all one tmpfs directory; `--rate 30000
--retention 1s`; CPU per file, including the kernel.

| Version | Files | CPU per file | Profile |
|---|---|---|---|
| One mutex for all statistics | 1 byte | 145 µs (one run) | Recording 6.7%, Go scheduler 5.9% |
| Samples batched per mount | 1 byte | 122 µs (one run) | Recording 2.8%, Go scheduler 1.6% |
| The same | Default sizes | 166, 174, 177 µs | 35 to 38 µs in user mode; the rest is tmpfs and the sleep |

The generator's own code therefore takes about 1.1 cores at 30,000 files/s. Its profile is flat: no
function exceeds 2.4% of the process.

Wrong guesses:

- That 1,536 threads cost much through cold caches. With 768 and 192 threads, user time was 33 and
  30 µs per file.
- That sysmon would stay idle. It retakes the processor of every sleeping worker, and each retake
  restarts its 20 µs polling. That is 4% of the process at 30,000 files/s, but it dominates at a low
  rate: the process used 0.27 cores at 100 files/s on a FUSE mount. It is one thread, so it stays.
- That the reported CPU is mostly the generator's on FUSE. On a file system that uses the page cache,
  61% of it was the kernel's initialization of newly allocated pages.

## A mutex in the read latency

With 2,304 threads (`--workers 48 --skew 0` on 48 mounts), the reader's p99 was ten times the writer's. My first guess was a starving node.
Only readers take a buffer, from a stack behind one mutex, inside the timed interval. Once that mutex is in starvation mode, each hand-over waits for
a thread to get a core. Alternating runs:

| Buffers | Reader p99, ms | Files/s | Slowest write, ms |
|---|---|---|---|
| A stack behind a mutex | 1,532; 3,064; 1,802 | 13,090; 10,360; 11,990 | 664; 414; 483 |
| `sync.Pool` | 201; 187; 186 | 12,670; 10,780; 13,140 | 5,210; 4,686; 3,965 |

At 16 workers nothing changes. The slow writes that appear instead are not in the nodes' request histograms, whose only calls above a second were lookups
during the cleanup. So they wait in the generator or the kernel; I did not find where. The mutex may also explain the slowest reads of the
256-mount and 500-mount runs, which were not repeated.
