package meta

import "github.com/leasefs/leasefs/internal/kv"

// CheckRecord returns ErrCorrupt if the decoder of the key's class would refuse the value. It runs that
// decoder, without allocations for the records of a file. Volume.CheckRecord covers the classes that
// depend on the geometry.
func CheckRecord(pair kv.Pair) (err error) {
	d := decoder{data: pair.Value, discardsContent: true}
	switch Class(pair.Key[:1]) {
	case ClassInode:
		err = d.readInode(&Inode{Number: GetKeyNumber(pair.Key, 0)})
	case ClassEntry:
		_, err = d.readEntry(pair)
	case ClassExtentBlock:
		_, err = d.readExtentBlock(pair.Key)
	case ClassSpilledRange:
		_, err = DecodeSpilledRange(pair)
	case ClassAppend:
		_, err = DecodeAppend(pair)
	case ClassOrphanLog:
		_, err = DecodeOrphanLog(pair)
	case ClassAccountUsage:
		_, _, err = DecodeAccountUsage(pair)
	case ClassUsageLog:
		_, err = DecodeUsageLog(pair)
	case ClassLimits:
		_, _, err = DecodeLimits(pair)
	case ClassDirectoryTime:
		_, err = DecodeDirectoryTime(pair, kv.Pair{})
	case ClassAdvisory, ClassAdvisoryWait:
		_, err = DecodeAdvisoryLocks(pair)
	case ClassAreaOwner:
		_, err = DecodeAreaOwner(pair)
	case ClassAreaUsage:
		_, err = DecodeUsagePage(pair)
	case ClassSnapshot:
		_, err = DecodeSnapshot(pair)
	case ClassMergeState:
		_, err = DecodeMergeState(pair)
	case ClassMember, ClassFencedHost:
		_, err = DecodeMember(pair)
	case ClassRetention:
		_, err = DecodeRetention(pair)
	case ClassIncarnation:
		_, err = DecodeCounter(pair.Value)
	case ClassGeneration, ClassHorizon, ClassOrphan, ClassCompactionOwner, ClassPreallocation, ClassUsageState:
		_, err = DecodeNumber(pair.Value)
	}
	return err
}

// CheckRecord extends the function CheckRecord to bitmaps and space logs.
func (v Volume) CheckRecord(pair kv.Pair) (err error) {
	switch Class(pair.Key[:1]) {
	case ClassAllocationLog, ClassFreeLog:
		d := decoder{data: pair.Value, discardsContent: true}
		_, err = d.readRuns(v, pair.Key)
	case ClassAreaBitmap:
		_, err = v.DecodeBitmap(pair)
	default:
		err = CheckRecord(pair)
	}
	return err
}
