// Package promises tests the five consistency promises and the main job on real processes and mounts,
// with one scenario per fault.
package promises
