package disk

import "strings"

// IsRemotePath reports whether Open would connect to NBD servers.
func IsRemotePath(path string) bool { return strings.HasPrefix(path, remotePrefix) }
