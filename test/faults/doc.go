// Package faults tests the promises on real processes and mounts while nodes, replicas, the
// network and the disk fail. journal/details/test-coverage.md lists the faults and the flags.
//
// # Checks
//
// Promise | Check:
//
//   - P1 | An audit reads every object after the faults, after kill -9 of everything, and after a power loss
//   - P2 | Every 8 bytes of content name their write, so each read can be compared with the writes that were published before it
//   - P3 | Porcupine checks that namespace operations are linearizable, and fsck follows each round
//   - P4 | The disk is searched for the data of a node that was stopped just before its write
//   - P5 | No call that starts more than 2 s into a node's outage, or 2.5 s into the store's, succeeds before its end, unless it only
//     closes or syncs published data
//
// A failed call may take effect at any later time, or never. The checker also requires that advisory locks exclude each other, that
// errors and killed lock holders occur only with a fault that permits them, that no call stays blocked for 45 s without a fault, and
// that no space leaks. TestSafetyMechanisms shows that these checks can fail, by switching off one mechanism at a time.
//
// # Long runs
//
// By default, each store gets one round. The long run is:
//
//	go test ./test/faults -v -timeout 4h -run TestRandomFaults -faults.stores builtin \
//	    -faults.duration 1h -faults.mounts 16 -faults.min-count 500 -faults.disk-mib 512 -faults.seed 1
//
// These tests take the same flags, and run on the default store:
//
// Test | Differs in:
//
//   - TestHiddenCallersUnderRandomFaults | The nodes and clients run in a container, and every call from outside it must fail
//   - TestMixedCallsUnderRandomFaults | The clients use one file through mappings, sendfile, copy_file_range, appends, truncation,
//     links and lseek
//   - TestExtendedCallsUnderRandomFaults | The clients use io_uring, each mode of fallocate, and appends that the kernel splits. A
//     quota comes and goes. Each snapshot that is taken meanwhile must read as the volume did during its create. The volume is never
//     full, and no block is damaged
//
// -faults.round sets the time between audits, -faults.rate the steps per second of each client, and -faults.kinds selects faults by a
// regular expression. The seed fixes the faults, but not thread scheduling. A failed run prints the operations that show each
// violation, and keeps its logs and records.
package faults
