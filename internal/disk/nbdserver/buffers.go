package nbdserver

import (
	"math/bits"
	"sync"
)

// bufferSlackBytes lets a payload whose length is a power of two keep its size class with a header and the overhead of TLS.
const bufferSlackBytes = 1 << 10

// bufferPools[n] holds buffers of 2^n + bufferSlackBytes bytes.
var bufferPools [bits.UintSize]sync.Pool

// acquireBuffer returns at least payloadBytes + bufferSlackBytes bytes with any content. The caller must pass them to releaseBuffer.
func acquireBuffer(payloadBytes int) *[]byte {
	class := bits.Len(uint(max(payloadBytes, 1) - 1))
	if buffer, isPooled := bufferPools[class].Get().(*[]byte); isPooled {
		return buffer
	}
	return new(make([]byte, 1<<class+bufferSlackBytes))
}

func releaseBuffer(buffer *[]byte) {
	bufferPools[bits.Len(uint(len(*buffer)-bufferSlackBytes-1))].Put(buffer)
}
