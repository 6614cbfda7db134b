package wait

// stackBytes is enough for a commit or a disk write.
const stackBytes = 12 << 10

// Go runs task on a new goroutine whose stack has grown beforehand. A stack that grows during the
// task is copied several times, each time with all its frames.
func Go(task func()) {
	go func() {
		growStack(0)
		task()
	}()
}

//go:noinline
func growStack(index int) byte {
	if index == 0 {
		return 0
	}
	var frame [stackBytes]byte
	frame[index] = 1
	return frame[index/2]
}
