// Command history records the calls of a workload on one mount per process, on one machine or on
// many, and checks the merged records.
//
// Build the command with go build ./test/history/cmd/history. With three machines that mount the volume at /mnt/leasefs:
//
//	# On machine 0, once:
//	./history serve-clock machine0:7123 &
//	./history prepare /mnt/leasefs/run1 --nodes 3
//	# On each machine I, at the same time. Inject faults meanwhile.
//	./history record /mnt/leasefs/run1 --nodes 3 --node I --clock machine0:7123 --duration 2m --output record-I.jsonl
//	# On one machine, after all recorders have exited and all faults have ended:
//	./history audit /mnt/leasefs/run1 --nodes 3 --node 0 --clock machine0:7123 --output audit.jsonl
//	# Anywhere, with all records:
//	./history check record-*.jsonl audit.jsonl faults.jsonl
//
// serve-clock gives the recorders a common clock. It has no authentication, so bind it to the test network. --workloads mixed or
// --workloads extended, on every command but check, selects the clients of the tests of those names in test/faults. faults.jsonl lists
// the faults (journal/details/test-coverage.md) that may cause errors; without it, pass --unrecorded-faults. The memory of a check
// grows with the square of the run's length, so use a new directory every few minutes.
package main
