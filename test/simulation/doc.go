// Package simulation tests the file system in a deterministic simulation. Package scenario describes
// a run. The tests here build its worker, and spread seeds over one process for each core.
//
//	go test ./test/simulation -run TestSeeds -seeds 100000 -timeout 0
//	go test ./test/simulation -run TestSeeds -first-seed 17 -seeds 1 -trace
//
// Nearly every seed replays exactly, given the same source code, Go version and CPU architecture. For that the
// worker is compiled with an overlay that makes the Go runtime's choices depend on simulated time
// alone, and that adds a pause point before every statement of the file system.
//
// Each error needs a fault that explains it. A mark of lost writes needs one that affected a writer of that file, unless the volume or
// the store can be full. A seed whose history is too concurrent to decide is skipped, and more than three plus 0.2% of such seeds fail
// the run. The default is 150 seeds for each core.
package simulation
