package daemon

import (
	"runtime/metrics"
	"unsafe"

	"golang.org/x/sys/unix"
)

const hugePageSize = 2 << 20

var anchor = new([64]byte)

func collapseHeap() {
	samples := []metrics.Sample{{Name: "/memory/classes/total:bytes"}}
	metrics.Read(samples)
	anchor = new([64]byte)
	size := uintptr(samples[0].Value.Uint64())
	center := uintptr(unsafe.Pointer(anchor)) &^ (hugePageSize - 1)
	size = (size + hugePageSize) &^ (hugePageSize - 1)
	var residency [512]byte
	for start := center - size; start < center+size; start += hugePageSize {
		if _, _, errno := unix.RawSyscall(unix.SYS_MINCORE, start, hugePageSize, uintptr(unsafe.Pointer(&residency))); errno != 0 {
			continue
		}
		count := 0
		for _, page := range residency {
			count += int(page & 1)
		}
		if count >= 200 {
			unix.Syscall(unix.SYS_MADVISE, start, hugePageSize, unix.MADV_COLLAPSE)
		}
	}
}
