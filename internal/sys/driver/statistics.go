package driver

import (
	"bytes"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/sys/pressure"
)

// statistics implements pressure.Source. A file that is missing has noDescriptor.
type statistics struct {
	loadFD, timesFD, throttlingFD int
	cpuCount                      int
	affinity                      unix.CPUSet
	buffer                        []byte
}

// GetRunQueueDepth implements node.Host. It is zero if /proc is not mounted. Call it only from the loop.
func (driver *Driver) GetRunQueueDepth(now fabric.Instant) int {
	return driver.pressure.GetRunQueueDepth(now)
}

// HasUnreadInput implements node.Host.
func (driver *Driver) HasUnreadInput() bool { return driver.loop.hasUnreadInput }

func openReadOnly(path string) int {
	descriptor, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return noDescriptor
	}
	return descriptor
}

func isReplacedProcFile(descriptor int) bool {
	var fileSystem unix.Statfs_t
	return unix.Fstatfs(descriptor, &fileSystem) == nil && fileSystem.Type != unix.PROC_SUPER_MAGIC
}

// open ignores read errors, which leave the estimate without that input.
func (files *statistics) open() (host pressure.Host) {
	files.loadFD, files.timesFD = openReadOnly("/proc/loadavg"), openReadOnly("/proc/stat")
	membership, _ := os.ReadFile("/proc/self/cgroup")
	if directory := findQuotaDirectory("/sys/fs/cgroup", string(membership)); directory != "" {
		files.throttlingFD = openReadOnly(filepath.Join(directory, "cpu.stat"))
	}
	times, _ := os.ReadFile("/proc/stat")
	files.cpuCount = max(runtime.NumCPU(), pressure.CountCPUs(times))
	if host.IsVirtualized = isReplacedProcFile(files.loadFD) || isReplacedProcFile(files.timesFD); host.IsVirtualized {
		// This is a list of ranges, such as 0-31. LXCFS replaces only the list of online CPUs.
		present, _ := os.ReadFile("/sys/devices/system/cpu/present")
		last, _ := strconv.Atoi(string(bytes.TrimSpace(present[bytes.LastIndexAny(present, ",-")+1:])))
		files.cpuCount = max(files.cpuCount, last+1)
	}
	host.CPUCount = files.cpuCount
	return host
}

// findQuotaDirectory returns the closest cgroup below root with a CPU quota, or "". membership is /proc/self/cgroup.
func findQuotaDirectory(root, membership string) string {
	for line := range strings.Lines(membership) {
		_, line, _ = strings.Cut(strings.TrimSpace(line), ":")
		controllers, group, _ := strings.Cut(line, ":")
		mount, quotaName := root, "cpu.max"
		if slices.Contains(strings.Split(controllers, ","), "cpu") {
			mount, quotaName = filepath.Join(root, "cpu"), "cpu.cfs_quota_us"
		} else if controllers != "" {
			continue
		}
		// A container may have its own cgroup mounted as the root.
		for group = filepath.Clean("/" + group); ; group = filepath.Dir(group) {
			// No limit is "max" or "-1".
			if quota, _ := os.ReadFile(filepath.Join(mount, group, quotaName)); len(quota) > 0 && quota[0] >= '1' && quota[0] <= '9' {
				return filepath.Join(mount, group)
			}
			if group == "/" {
				break
			}
		}
	}
	return ""
}

// readStart returns up to size bytes of a file. Like the calls of syscalls.go, it bypasses the scheduler.
func (files *statistics) readStart(descriptor, size int) []byte {
	if descriptor == noDescriptor {
		return nil
	}
	files.buffer = slices.Grow(files.buffer[:0], size)[:size]
	length, _, errno := unix.RawSyscall6(unix.SYS_PREAD64, uintptr(descriptor), uintptr(unsafe.Pointer(&files.buffer[0])), uintptr(size), 0, 0, 0)
	if errno != 0 {
		return nil
	}
	return files.buffer[:length]
}

// maxStatisticsLine exceeds any line of the files that are read.
const maxStatisticsLine = 128

func (files *statistics) ReadLoad() []byte { return files.readStart(files.loadFD, maxStatisticsLine) }

func (files *statistics) ReadCPUTimes() []byte {
	return files.readStart(files.timesFD, (files.cpuCount+1)*maxStatisticsLine)
}

func (files *statistics) ReadThrottling() []byte {
	return files.readStart(files.throttlingFD, 4*maxStatisticsLine)
}

func (files *statistics) GetAffinity() pressure.CPUSet {
	if unix.SchedGetaffinity(0, &files.affinity) != nil {
		// The host has more CPUs than the set can hold.
		files.affinity.Fill()
	}
	return &files.affinity
}
