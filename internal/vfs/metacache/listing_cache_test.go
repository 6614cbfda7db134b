package metacache

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/meta"
)

func TestLargeListingsDropTheOldestAtTheirLimit(t *testing.T) {
	const entryCount, entryBytes, cachedCount = 100, 12, 3
	c := &Cache{config: Config{MemoryLimit: largeListingShare * cachedCount * (entryCount*entryBytes + listingOverheadBytes)}}
	directories := make([]Inode, 10)
	for index := range directories {
		c.cacheListing(&directories[index], make([]meta.Entry, entryCount), 1)
	}
	for index := range directories {
		require.Equal(t, index >= len(directories)-cachedCount, directories[index].times.listing.Load() != nil, "directory %d", index)
	}
}
