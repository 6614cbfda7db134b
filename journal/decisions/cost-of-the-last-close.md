Status: open. The search for a file's other descriptors is exact, and its cost grows with the descriptors of the closing process.

# The cost of recognizing a last close

## Problem

An output is finished by its last close, and FLUSH does not say which close that is. So the node reads `fdinfo` of every descriptor of the closing process, and looks for children that
have inherited the file. That is cheap for a shell or `tar`. The load generator drives 48 mounts from one process with hundreds of open files and threads, and there it took 58% of a node's CPU:
35% for the `children` file of each thread, and 23% for the descriptors. In an open loop, a delay opens more files, which lengthens each search, so the rate collapses.

`bench publish --warmup 3s --retention 2s --duration 5s` on 48 mounts and 32 cores, alternately with 0.5.0, three runs each. No run had an error or a wrong answer. Steal was 1 to 9 cores.

| Version | `--workers 16`, files/s | 0.5.0 beside it | `--rate 4500`, files/s reached |
|---|---|---|---|
| First, 8958c91 | 3,667; 4,548; 4,950 | 6,127; 8,147; 8,606 | 904; 1,146; 1,390 |
| With the two changes below | 4,979; 5,312; 5,243 | 6,856; 7,668; 7,878 | 3,418; 2,873; 2,982 |

0.5.0 reached 4,500 in all six runs. The two changes were timed only together. In the profile afterwards, the children are gone and the descriptors take 38 to 41%.

On a quieter host, f12d25a reached 0.60 of 0.5.0's median (docs/performance.md), so the gain of the two changes on saturation is within the noise between hosts. They do help the open loop.
The other costs in those runs, as medians against 0.5.0: `ls -lR` 1.08, `grep -r` 1.18, 500 times `echo >> log` 1.30, 4 KiB writes 1.11, 4 KiB reads 1.25, 4 MiB writes 1.16, `rm -rf` 0.98,
`bench overwrite` 0.85 of the rate and `bench flock` 1.04. They were not attributed to single changes. The one slow run of `bench append` followed the overloaded run at 4,500 files/s.

## Options

| Option | Result |
|---|---|
| **For a file that was open under 0.3 s, inspect only the thread ids that are new since** | Built. A longer time could let the ids wrap around |
| **Concurrent closes of one process share a pass** | Built. Each pass begins after all its requests have arrived, so it stays exact |
| `statx` of the links in `fd/`, one call for three | Rejected. Those links take a lock that a process holds during the FLUSH of its `execve` |
| Inspect only the lowest descriptors of a large process | Rejected. A crash just after the close of a high duplicate would leave a partial file unmarked, which trades safety for speed |
| In a large process, take no close for the last, and wait for RELEASE | Rejected. A crash after a successful close would fail reads of a complete file, and readers would wait for the writer's node |
| Search only at a fault | The watchdog now [sees each call after a crash](marks-before-errors.md). The search stays for the death of the machine, where a consumer would otherwise accept `(a; b) > out` cut after `a` |
