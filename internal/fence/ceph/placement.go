package ceph

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"
)

// jenkinsHash is CEPH_STR_HASH_RJENKINS, which all pools use by default.
const jenkinsHash = 2

// Pool is an element of OSDMap.Pools.
type Pool struct {
	ID         int64  `json:"pool"`
	Name       string `json:"pool_name"`
	GroupCount uint32 `json:"pg_num"`
	ObjectHash int    `json:"object_hash"`
	CacheTiers []int  `json:"tiers"`
}

// Layout is the output of "rbd info". The stripe's fields are 0 for the default, which fills one object after another.
type Layout struct {
	Name         string `json:"name"`
	ImageID      string `json:"id"`
	Size         int64  `json:"size"`
	ObjectPrefix string `json:"block_name_prefix"`
	ObjectSize   int64  `json:"object_size"`
	StripeUnit   int64  `json:"stripe_unit"`
	StripeCount  int64  `json:"stripe_count"`
	DataPool     string `json:"data_pool"`
	Namespace    string `json:"-"`
}

// ListGroupOffsets returns offsets in the image, at least one for each placement group that has one of its objects.
// An object's group depends only on as many low bits of its hash as the number of groups needs.
func (l Layout) ListGroupOffsets(osdMap OSDMap) (offsets []int64, _ error) {
	poolIndex := slices.IndexFunc(osdMap.Pools, func(pool Pool) bool { return pool.Name == l.DataPool })
	if poolIndex < 0 || l.ObjectSize <= 0 || l.Size <= 0 || l.ObjectPrefix == "" {
		return nil, fmt.Errorf("the image has no valid layout in a known pool: %+v", l)
	}
	pool := osdMap.Pools[poolIndex]
	if pool.ObjectHash != jenkinsHash || len(pool.CacheTiers) > 0 || pool.GroupCount == 0 {
		return nil, fmt.Errorf("pool %q needs the object hash rjenkins and no cache tier: %+v", pool.Name, pool)
	}
	isCovered := make([]bool, 1<<bits.Len32(pool.GroupCount-1))
	for index := int64(0); l.getObjectOffset(index) < l.Size && len(offsets) < len(isCovered); index++ {
		if lowBits := int(l.hashObject(index)) & (len(isCovered) - 1); !isCovered[lowBits] {
			isCovered[lowBits], offsets = true, append(offsets, l.getObjectOffset(index))
		}
	}
	return offsets, nil
}

// getObjectOffset returns the offset in the image of an object's first byte. It increases with index.
func (l Layout) getObjectOffset(index int64) int64 {
	stripeCount := cmp.Or(l.StripeCount, 1)
	return index/stripeCount*stripeCount*l.ObjectSize + index%stripeCount*l.StripeUnit
}

func (l Layout) hashObject(index int64) uint32 {
	name := fmt.Sprintf("%s.%016x", l.ObjectPrefix, index)
	if l.Namespace != "" {
		name = l.Namespace + "\x1f" + name
	}
	return hashName(name)
}

// hashName is Bob Jenkins's hash of 1996, with the seed 0.
func hashName(name string) uint32 {
	const goldenRatio, blockBytes = 0x9e3779b9, 12
	state := [3]uint32{goldenRatio, goldenRatio, 0}
	for rest, isLast := name, false; !isLast; rest = rest[min(blockBytes, len(rest)):] {
		var block [blockBytes]byte
		isLast = copy(block[:], rest) < blockBytes
		lastWord := binary.LittleEndian.Uint32(block[8:])
		if isLast {
			lastWord = lastWord<<8 + uint32(len(name))
		}
		state[0] += binary.LittleEndian.Uint32(block[:])
		state[1] += binary.LittleEndian.Uint32(block[4:])
		state[2] += lastWord
		for step, shift := range [9]int{13, 8, 13, 12, 16, 5, 3, 10, 15} {
			previous := state[(step+2)%3]
			shifted := previous >> shift
			if step%3 == 1 {
				shifted = previous << shift
			}
			state[step%3] = (state[step%3] - state[(step+1)%3] - previous) ^ shifted
		}
	}
	return state[2]
}
