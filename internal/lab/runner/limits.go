package runner

import (
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"bilvane.example/evpn/internal/lab/scenario"
	"bilvane.example/evpn/internal/lab/topology"
)

// Estimates of what a run needs.
const (
	mebibyte = 1 << 20
	gibibyte = 1 << 30

	bytesPerProcess          = 8 * mebibyte
	bytesPerSwitchAddress    = 31
	bytesPerReflectorAddress = 200
	// bytesPerVM covers the rack that hosts it and the checker.
	bytesPerVM = 300
	// bytesPerPlanEntry is the cost of one VM or event in each process that builds the plan.
	bytesPerPlanEntry = 32
	bytesPerRecord    = 10
	recordsPerPacket  = 8
	threadsPerProcess = 6
	filesPerProcess   = 16
	// storeFileCount is the number of descriptors that a reflector needs besides its sessions.
	storeFileCount = 128
)

// capacity is an amount of each resource that limits a lab.
type capacity struct {
	memoryBytes  float64
	threads      float64
	processFiles float64
	systemFiles  float64
}

// estimateDemand returns what source needs when its switches hold switchAddresses in total.
func estimateDemand(source *scenario.Scenario, switchAddresses int) capacity {
	size, load := &source.Topology, &source.Load
	processCount, reflectorCount := topology.CountNodes(size), size.Sites*size.ReflectorsPerSite
	planCopyCount := processCount - reflectorCount - size.Switches + 1
	seconds := load.Duration.Seconds()
	eventCount := load.CountMoves() + 2*load.ChurnPerSecond*seconds
	importerCount := float64(switchAddresses)/float64(size.VMs) + float64(reflectorCount)
	broadcastFanOut := min(float64(size.Racks), importerCount)
	recordCount := eventCount*importerCount + (load.UnicastPPS*recordsPerPacket+load.BroadcastPPS*broadcastFanOut*recordsPerPacket/2)*seconds
	// A reflector serves the switches of its site, and its share of one session from every switch.
	sessionCount := size.Switches/size.Sites + size.Switches/reflectorCount + reflectorCount
	return capacity{
		memoryBytes: float64(processCount*bytesPerProcess+switchAddresses*bytesPerSwitchAddress+
			size.VMs*(reflectorCount*bytesPerReflectorAddress+bytesPerVM)) +
			(float64(size.VMs)+eventCount)*float64(planCopyCount*bytesPerPlanEntry) + recordCount*bytesPerRecord,
		threads:      float64(processCount * threadsPerProcess),
		processFiles: float64(sessionCount + storeFileCount),
		systemFiles:  float64(processCount*filesPerProcess + reflectorCount*sessionCount),
	}
}

// measureCapacity returns what this machine offers. A limit that cannot be read is infinite.
func measureCapacity() capacity {
	available := capacity{
		memoryBytes:  readNumber("/proc/meminfo", "MemAvailable:") * 1024,
		threads:      min(readNumber("/proc/sys/kernel/pid_max", ""), readNumber("/proc/sys/kernel/threads-max", "")),
		processFiles: getHardLimit(unix.RLIMIT_NOFILE),
		systemFiles:  readNumber("/proc/sys/fs/file-max", ""),
	}
	if os.Getuid() != 0 {
		available.threads = min(available.threads, getHardLimit(unix.RLIMIT_NPROC))
	}
	// Each ancestor of this process's cgroup may have a limit.
	membership, _ := os.ReadFile("/proc/self/cgroup")
	_, group, _ := strings.Cut(string(membership), "0::")
	for group = filepath.Clean("/" + strings.TrimSpace(group)); ; group = filepath.Dir(group) {
		directory := filepath.Join("/sys/fs/cgroup", group)
		available.memoryBytes = min(available.memoryBytes, readNumber(filepath.Join(directory, "memory.max"), ""))
		available.threads = min(available.threads, readNumber(filepath.Join(directory, "pids.max"), ""))
		if group == "/" {
			return available
		}
	}
}

func getHardLimit(resource int) float64 {
	var limit unix.Rlimit
	if unix.Getrlimit(resource, &limit) != nil {
		return math.Inf(1)
	}
	return float64(limit.Max)
}

// readNumber returns the number after label in the file at path, or infinity if there is none.
func readNumber(path, label string) float64 {
	data, _ := os.ReadFile(path)
	_, rest, _ := strings.Cut(string(data), label)
	for field := range strings.FieldsSeq(rest) {
		if number, err := strconv.ParseFloat(field, 64); err == nil {
			return number
		}
		break
	}
	return math.Inf(1)
}

// checkCapacity returns an error that names each resource of which demand exceeds available.
func checkCapacity(demand, available capacity) error {
	var shortages []string
	for _, resource := range []struct {
		format            string
		demand, available float64
	}{
		{"about %.1f GiB of memory, but %.1f GiB is available", demand.memoryBytes / gibibyte, available.memoryBytes / gibibyte},
		{"about %.0f threads, but the limit is %.0f (kernel.pid_max, pids.max, ulimit -u)", demand.threads, available.threads},
		{"%.0f open files in one process, but the limit is %.0f (ulimit -Hn)", demand.processFiles, available.processFiles},
		{"about %.0f open files in total, but the limit is %.0f (fs.file-max)", demand.systemFiles, available.systemFiles},
	} {
		if resource.demand > resource.available {
			shortages = append(shortages, fmt.Sprintf(resource.format, resource.demand, resource.available))
		}
	}
	if len(shortages) == 0 {
		return nil
	}
	return errors.New("the scenario is too large for this machine: it needs " + strings.Join(shortages, "; and "))
}

// selectRunParent prefers /dev/shm, so that a write to a memory-mapped history never waits for a
// disk. Containers often have only 64 MiB there.
func selectRunParent(nodeCount int) string {
	const sharedMemory, minFreeBytes, bytesPerNode = "/dev/shm", 256 * mebibyte, 2 * mebibyte
	var stat unix.Statfs_t
	if unix.Statfs(sharedMemory, &stat) == nil && unix.Access(sharedMemory, unix.W_OK) == nil &&
		stat.Bavail*uint64(stat.Bsize) >= uint64(minFreeBytes+nodeCount*bytesPerNode) {
		return sharedMemory
	}
	return os.TempDir()
}
