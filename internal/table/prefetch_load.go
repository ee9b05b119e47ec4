package table

import (
	"sync/atomic"
	"unsafe"
)

// prefetchRange reads a word of each cache line. The compiler keeps an atomic load whose result is unused.
func prefetchRange(start unsafe.Pointer, size uintptr) {
	for offset := uintptr(0); offset < size; offset += 64 {
		atomic.LoadUint32((*uint32)(unsafe.Add(start, offset)))
	}
	atomic.LoadUint32((*uint32)(unsafe.Add(start, size-4)))
}
