// Package fieldcases tests the kinds of failure that users have reported against other shared file
// systems: stale caches, half-published files, lost appends, clock skew and failed recovery.
//
// In every case, a and b are the same directory as seen through two mounts.
package fieldcases
