package driver

import (
	"bytes"
	"runtime"
	"strconv"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"bilvane.example/evpn/internal/fabric"
)

const (
	// saturationDepth is the number of runnable threads per core beyond which a host is saturated.
	saturationDepth = 3
	// minSaturationCount keeps a few busy threads on a small host from counting as saturation.
	minSaturationCount  = 16
	saturationCacheTime = 2 * time.Millisecond
)

// saturationProbe reads the length of the host's run queue.
type saturationProbe struct {
	descriptor  int
	readAt      fabric.Instant
	isSaturated bool
	buffer      [96]byte
}

// IsHostSaturated reports whether many more threads are runnable on this host than it has cores.
// It is false if /proc is not mounted. Call it only from the loop.
func (driver *Driver) IsHostSaturated(now fabric.Instant) bool {
	probe := &driver.saturation
	if now.Sub(probe.readAt) < saturationCacheTime || probe.descriptor == noDescriptor {
		return probe.isSaturated
	}
	length, _, errno := unix.RawSyscall6(unix.SYS_PREAD64, uintptr(probe.descriptor), uintptr(unsafe.Pointer(&probe.buffer)), uintptr(len(probe.buffer)), 0, 0, 0)
	probe.readAt = now
	probe.isSaturated = errno == 0 && parseRunnableCount(probe.buffer[:length]) > max(minSaturationCount, saturationDepth*runtime.NumCPU())
	return probe.isSaturated
}

func (probe *saturationProbe) open() {
	if descriptor, err := unix.Open("/proc/loadavg", unix.O_RDONLY|unix.O_CLOEXEC, 0); err == nil {
		probe.descriptor = descriptor
	}
}

// parseRunnableCount returns the 2 of "0.20 0.18 0.12 2/80 11206", or zero.
func parseRunnableCount(text []byte) int {
	prefix, _, _ := bytes.Cut(text, []byte("/"))
	count, _ := strconv.Atoi(string(prefix[bytes.LastIndexByte(prefix, ' ')+1:]))
	return count
}
