// Package atime keeps access times by the rule of Linux's relatime. A read only notes its time in memory, and
// a background pass stores the noted times, so a crash loses those that are not yet stored.
package atime

import "time"

// MaxAge is the age at which a read updates an access time even though the inode has not changed since.
const MaxAge = 24 * time.Hour

// Policy selects the inodes whose reads update their access time.
type Policy uint8

// The policies correspond to the mount options noatime, nodiratime and relatime.
const (
	NoInodes Policy = iota
	NonDirectories
	AllInodes
)

// Includes reports whether a read of an inode of the given type updates its access time.
func (p Policy) Includes(isDirectory bool) bool {
	return p == AllInodes || (p == NonDirectories && !isDirectory)
}

// Times are the timestamps of an inode, in nanoseconds since 1970.
type Times struct{ Access, Modify, Change int64 }

// IsUpdatedByRead reports whether a read at now updates the access time.
func (t Times) IsUpdatedByRead(now int64) bool {
	return t.Access <= t.Modify || t.Access <= t.Change || t.isExpired(now)
}

func (t Times) isExpired(now int64) bool { return t.Access <= now-int64(MaxAge) }

// Read is a read whose time may not be stored yet.
type Read struct {
	Time int64
	// Observed are the inode's stored times at the read.
	Observed Times
}

// GetAccessTime returns the access time of an inode that has the stored times current, including r.
//
// A call that sets the access time also advances the ctime, and a stored read does not. So if both
// have changed since r, the stored time may have been set after r, and takes precedence. So does
// another node's read after which r would not have counted.
func (r Read) GetAccessTime(current Times) int64 {
	switch {
	case current.Access == r.Observed.Access:
		return r.Time
	case current.Change <= r.Observed.Change && (Times{current.Access, r.Observed.Modify, r.Observed.Change}).IsUpdatedByRead(r.Time):
		return max(current.Access, r.Time)
	}
	return current.Access
}
