package namespace

import "github.com/leasefs/leasefs/internal/vfs/dirpage"

// Export returns the argument for Import. No Read may be running.
func (l *Listing) Export() (ranges []dirpage.RangeState) {
	for _, r := range l.ranges {
		ranges = append(ranges, r.Export())
	}
	return ranges
}

// Import precedes the first Read.
func (l *Listing) Import(ranges []dirpage.RangeState) {
	for _, r := range ranges {
		l.ranges, l.page, l.pageOffset = append(l.ranges, dirpage.ImportRange(r)), dirpage.NewPage(nil), dotEntryCount
	}
}
