package state

import (
	"encoding/binary"
	"math/bits"
	"strings"

	"github.com/leasefs/leasefs/internal/kvproto/wire"
)

// paddedKey is the start of a key, padded with zeros. Its order agrees with that of keys, apart from ties.
type paddedKey [maxPrefixLength + 16]byte

// getWord returns the 8 bytes from offset on.
func (padded *paddedKey) getWord(offset uint8) uint64 {
	return binary.BigEndian.Uint64(padded[offset:])
}

// searchKey is a key that is prepared for a search.
type searchKey struct {
	text   string
	padded paddedKey
}

// setText requires the zero value.
func (key *searchKey) setText(text string) {
	key.text = text
	copy(key.padded[:], text)
}

// keyPrefix is up to maxPrefixLength bytes, padded with zeros.
type keyPrefix [maxPrefixLength]byte

// prefixMasks[length] has the bits of the first length bytes.
var prefixMasks = func() (masks [maxPrefixLength + 1]keyPrefix) {
	for length := range masks {
		copy(masks[length][:], strings.Repeat("\xff", length))
	}
	return masks
}()

func (current *node) getPrefix() string {
	return wire.ViewAsString(current.prefix[:current.prefixLength])
}

// noTails stands for the tails of a leaf.
var noTails [maxNodeWidth]uint64

// findTies returns the slots [low, high) that the abbreviations cannot order relative to key. Its binary search uses
// masks, because a mispredicted branch costs more than all of it.
func (current *node) findTies(key *paddedKey) (low, high int) {
	mask, width := &prefixMasks[current.prefixLength], uint64(current.getWidth())
	getDifference := func(offset int) uint64 {
		return binary.LittleEndian.Uint64(key[offset:])&binary.LittleEndian.Uint64(mask[offset:]) ^ binary.LittleEndian.Uint64(current.prefix[offset:])
	}
	if getDifference(0)|getDifference(8)|getDifference(16)|getDifference(24) != 0 {
		if wire.ViewAsString(key[:]) < current.getPrefix() {
			return 1, 1
		}
		return current.getWidth(), current.getWidth()
	}
	abbreviation, tail, tails := key.getWord(current.prefixLength), uint64(0), &noTails
	if !current.isLeaf() {
		tail, tails = key.getWord(current.prefixLength+8), &current.tails
	}
	advance := func(index, step uint64) uint64 {
		probe := (index + step) % maxNodeWidth
		_, borrow := bits.Sub64(tail, tails[probe], 0)
		_, borrow = bits.Sub64(abbreviation, current.abbreviations[probe], borrow)
		return index + step&(borrow-1)&((probe-width)>>32)
	}
	high = int(advance(advance(advance(advance(0, 8), 4), 2), 1)) + 1
	for low = high; low > 1 && (current.abbreviations[low-1]^abbreviation)|(tails[low-1]^tail) == 0; {
		low--
	}
	return low, high
}

// resolveTies returns the last slot whose key is at most key, given the result of findTies.
func (current *node) resolveTies(key string, low, high int) int {
	for low < high {
		if middle := (low + high) / 2; strings.Compare(current.records[middle].getKey(), key) <= 0 {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low - 1
}

// findFloorIndex returns the last slot whose key is at most key, or 0 if there is none.
func (current *node) findFloorIndex(key *searchKey) int {
	low, high := current.findTies(&key.padded)
	if low == high {
		return low - 1
	}
	return current.resolveTies(key.text, low, high)
}
