# The baseline

The tag `baseline` is commit 95651f5: the first in which the main job runs on real mounts and the
tests of all five promises pass. Later versions are measured against it.

It already had the bundled store, the deferred create and the copy of the inode in the entry, because
those change the format or the protocol and were cheaper to build once. What it lacks is everything
in [wake-ups.md](wake-ups.md).

Its parent line at 6f984eb, which has the same request path, gave on 32 cores with 48 mounts and a
pre-written disk file (3 s of load after 2 or 3 s of warm-up):

| Offered | Achieved files/s | Writer p50/p99 ms | Reader p50/p99 ms |
|---|---|---|---|
| 3,000 (3 runs) | all | 35/81, 40/99, 48/108 | 17/47, 18/53, 21/60 |
| 5,000 (6 runs) | 4,200 to 4,988 | 59/209 at best, 285/1,188 at worst | 25/127 to 42/442 |
| 12,000 (6 runs) | 4,747 to 5,735 | overloaded | |

No run had an error or a wrong answer. The aim of 5,000 files/s was met only as a saturated rate.
