//go:build !amd64

package procinfo

// addLegacyPathCalls returns calls, because arm64 has only the *at family.
func addLegacyPathCalls(calls map[uint64]pathCall) map[uint64]pathCall { return calls }
