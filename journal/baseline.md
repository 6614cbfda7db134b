Status: current.

# The baseline

The tag `baseline` is commit 95651f5: the first in which the main job runs on real mounts and the
tests of all five promises pass. Later versions are measured against it.

It already had the bundled store, the deferred create and the copy of the inode in the entry, because
those change the format or the protocol and were cheaper to build once. What it lacks is the work on
the nodes in [wake-ups.md](wake-ups.md).

Its figures on 32 cores with 48 mounts are in docs/performance.md: 5,500 to 6,400 files/s when saturated, so
the aim of 5,000 was met, and 2,000 with both p99 within 25 ms.

The first commit that mounted, 6f984eb, still ran the store on grpc-go at normal priority. It saturated at
4,700 to 5,700 files/s in six runs, and at 3,000 files/s its writer p99 was 81 to 108 ms in three.
