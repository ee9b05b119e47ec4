package driver

import (
	"bytes"
	"os"
	"strconv"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"bilvane.example/evpn/internal/fabric"
)

const (
	// minCoreCount keeps a few busy threads on a small host from counting as a deep queue.
	minCoreCount        = 4
	saturationCacheTime = 2 * time.Millisecond
)

// saturationProbe reads the length of the host's run queue.
type saturationProbe struct {
	descriptor int
	coreCount  int
	readAt     fabric.Instant
	depth      int
	buffer     [96]byte
}

// GetRunQueueDepth implements node.Host.
// It is zero if /proc is not mounted. Call it only from the loop.
func (driver *Driver) GetRunQueueDepth(now fabric.Instant) int {
	probe := &driver.saturation
	if now.Sub(probe.readAt) < saturationCacheTime || probe.descriptor == noDescriptor {
		return probe.depth
	}
	length, _, errno := unix.RawSyscall6(unix.SYS_PREAD64, uintptr(probe.descriptor), uintptr(unsafe.Pointer(&probe.buffer)), uintptr(len(probe.buffer)), 0, 0, 0)
	if probe.readAt, probe.depth = now, 0; errno == 0 {
		probe.depth = parseRunnableCount(probe.buffer[:length]) / probe.coreCount
	}
	return probe.depth
}

// HasUnreadInput implements node.Host.
func (driver *Driver) HasUnreadInput() bool { return driver.loop.hasUnreadInput }

func (probe *saturationProbe) open() {
	// The queue is the whole host's, also if this process is bound to one core. Without /proc the
	// count is never used.
	statistics, _ := os.ReadFile("/proc/stat")
	probe.coreCount = max(minCoreCount, bytes.Count(statistics, []byte("\ncpu")))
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
