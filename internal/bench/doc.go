// Package bench generates verified load on a list of mount points of one shared file system.
//
// Workloads use POSIX system calls only, so they run on any file system. All data derives from a
// seed, and every byte that is read is compared with its expected value. A failed system call is
// counted as an error; a call that succeeds with incorrect data or metadata, or that denies the
// existence of a published file, is counted as a wrong answer.
//
// The caller supplies directories that all show the same tree. A workload modifies only the
// directory leasefs-bench-<seed> that it creates there.
//
// Lock order: sampleBatch.mutex, then recorder.mutex. The others are leaves.
//
// # Publish
//
// Each arrival is one file. The write is open(O_CREAT|O_EXCL), write, close, and rename for a file that is published that way; the
// first file of a task also includes its mkdir. The read follows at once on another mount: open, fstat, read to the end, close. The
// writer's mount deletes the file after the retention time. --cold-delete-share also deletes files outside the run's directory.
//
// With --rate, arrivals are Poisson. Writer latency counts from the scheduled arrival, so it includes the wait for a free worker;
// start-delay shows that part alone. An arrival that has not started 1 s after the end is missed: the report says OVERLOAD, and its
// waiting time counts as a lower bound. --search-p99 bisects to 5%, and a rate passes if both p99 are within the limit, with no
// failure or missed arrival.
//
// With --files, each mount publishes that many files and stops. Its series in the JSON report ends at the second in which it finished.
//
// Across machines, each process has the same options except the mount and --peer-index, and --rate is the total. The writer names each
// file over TCP to a peer, which reads it and returns its own latency, so clocks need not agree. That port has no authentication.
//
//	leasefs bench publish /mnt/volume --seed 7 --rate 15000 --json --peers a:7400,b:7400,c:7400 --peer-index 0 > a.json
//	leasefs bench merge a.json b.json c.json
//
// # Reports
//
// A rate counts the correct operations that complete within the measured time. Latency also includes those that complete later, and
// failed ones. Failures count during the warm-up too. Percentiles come from HDR histograms and are at most 1% too high.
//
// --json, --per-second and --per-mount select the format. The report includes the generator's own CPU time. File contents overlap, so
// do not use this tool to measure deduplication.
//
// --seed fixes names, sizes, content and arrival times.
package bench
