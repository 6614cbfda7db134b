package sqlitewal

import "strings"

// IsIndexName reports whether name is that of the mapped index of a log.
func IsIndexName(name string) bool { return strings.HasSuffix(name, indexSuffix) }
