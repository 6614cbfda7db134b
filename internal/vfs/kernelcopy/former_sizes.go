package kernelcopy

import "sync"

const formerSizeCount = 8

// formerSizes includes each size that the kernel can have had since the previous holder of its lock of the file. The next holder can be
// an append, which has taken one of them as its offset, although a reply or refresh has replaced that before the request arrives.
type formerSizes struct {
	// mutex is a leaf.
	mutex sync.Mutex
	// ranges has count elements, and the last is from the latest report. Only the first can have more than one size.
	ranges [formerSizeCount]sizeRange
	count  int
}

type sizeRange struct{ lowest, highest uint64 }

func (f *formerSizes) add(size uint64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.appendRange(sizeRange{size, size})
}

// appendRange requires mutex.
func (f *formerSizes) appendRange(r sizeRange) {
	if f.count > 0 && f.ranges[f.count-1] == r {
		return
	} else if f.count == formerSizeCount {
		f.ranges[1] = sizeRange{min(f.ranges[0].lowest, f.ranges[1].lowest), max(f.ranges[0].highest, f.ranges[1].highest)}
		f.count = copy(f.ranges[:], f.ranges[1:])
	}
	f.ranges[f.count] = r
	f.count++
}

// clear precedes a reply whose size the kernel takes unconditionally.
func (f *formerSizes) clear() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.count = 0
}

// raise precedes a reply after which the kernel's size is at least size.
func (f *formerSizes) raise(size uint64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	former, count := f.ranges, f.count
	f.count = 0
	for _, r := range former[:count] {
		f.appendRange(sizeRange{max(r.lowest, size), max(r.highest, size)})
	}
}

// TakeFormerSize must be called during a write request, after a read of the kernel's size that has returned kernelSize. It reports whether
// an append can have got offset, and starts the record for the next write. The latest report stays, because the kernel may yet apply it.
func (n *File) TakeFormerSize(offset, kernelSize uint64) (isFound bool) {
	f := &n.size.former
	f.mutex.Lock()
	defer f.mutex.Unlock()
	former, count := f.ranges, f.count
	f.count = 0
	f.appendRange(sizeRange{kernelSize, kernelSize})
	for index, r := range former[:count] {
		isMatch := r.lowest <= offset && offset <= r.highest
		if isFound = isFound || isMatch; !isMatch && r.lowest == r.highest && (r.lowest > kernelSize || index == count-1) {
			f.appendRange(r)
		}
	}
	return isFound || offset == kernelSize
}

// NoteRaisingReply precedes the reply to a fallocate, after which the kernel raises its size to end.
func (n *File) NoteRaisingReply(end uint64) { n.size.former.raise(end) }
