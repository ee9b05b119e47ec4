package runner

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"os"
	"strconv"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/lab/history"
	"bilvane.example/evpn/internal/lab/machine"
	"bilvane.example/evpn/internal/lab/scenario"
	"bilvane.example/evpn/internal/lab/topology"
	"bilvane.example/evpn/internal/sys/driver"
)

const (
	// The sampling interval grows with the load's duration and with the number of processes.
	minSampleInterval, sampleIntervalPerNode, maxSampleCount = time.Second, 3 * time.Millisecond, 360
	// An admin call to every node would disturb the measurement. So a sample asks at least minStatusCount
	// nodes of each role, in turn, and every node is asked within maxStatusAge samples.
	minStatusCount, maxStatusAge = 4, 64
	statusSampleTimeout          = 100 * time.Millisecond
	// clockTick is USER_HZ, which is 100 on every Linux architecture that Go supports.
	clockTick = 10 * time.Millisecond
)

// usage is what /proc reports about one process.
type usage struct {
	cpuTime     time.Duration
	threadCount int
	rssMiB      float64
}

// readUsage returns only the CPU time of a child that has exited.
func readUsage(child *machine.Process) (usage, bool) {
	if child.HasExited() {
		return usage{cpuTime: child.CPUTime}, true
	}
	// The field numbers are those of proc_pid_stat(5). The name, field 2, may contain spaces.
	const firstField, userTime, systemTime, threadCount, rssPages = 3, 14, 15, 20, 24
	data, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", child.PID))
	fields := bytes.Fields(data[bytes.LastIndexByte(data, ')')+1:])
	if err != nil || len(fields) <= rssPages-firstField {
		return usage{}, false
	}
	getField := func(number int) int {
		value, _ := strconv.Atoi(string(fields[number-firstField]))
		return value
	}
	return usage{
		cpuTime:     time.Duration(getField(userTime)+getField(systemTime)) * clockTick,
		threadCount: getField(threadCount),
		rssMiB:      float64(getField(rssPages)*os.Getpagesize()) / mebibyte,
	}, true
}

// sampler measures the nodes' resource use during the load.
type sampler struct {
	lab *lab
	// cpuTimes holds the last reading of each process, so that a restart does not reset the total.
	cpuTimes     map[*machine.Process]time.Duration
	totalCPUTime time.Duration
	peakRSS      []float64
	// goroutineCounts and addressCounts hold the last answer of each node. addressCounts starts from the topology.
	goroutineCounts map[topology.NodeID]int
	addressCounts   []int
	sampleCount     int
}

func newSampler(instance *lab) *sampler {
	return &sampler{
		lab: instance, cpuTimes: map[*machine.Process]time.Duration{},
		peakRSS: make([]float64, len(instance.members)), goroutineCounts: map[topology.NodeID]int{},
		addressCounts: instance.Topology.CountAddresses(),
	}
}

// sampleLoad fills in run's CPUCores and Resources from its LoadStart to its LoadEnd.
func (meter *sampler) sampleLoad(ctx context.Context, run *history.Run) error {
	interval := max(minSampleInterval, time.Duration(len(meter.peakRSS))*sampleIntervalPerNode, run.LoadEnd.Sub(run.LoadStart)/maxSampleCount)
	if err := sleepUntil(ctx, run.LoadStart); err != nil {
		return err
	}
	firstAt := driver.Now()
	meter.sampleRoles(ctx, interval)
	firstCPUTime := meter.totalCPUTime
	for previousAt := firstAt; previousAt < run.LoadEnd; {
		due := previousAt.Add(interval)
		if run.LoadEnd.Sub(due) < interval/2 {
			due = run.LoadEnd
		}
		if err := sleepUntil(ctx, due); err != nil {
			return err
		}
		now := driver.Now()
		sample := meter.sampleRoles(ctx, now.Sub(previousAt))
		sample.Seconds = roundFigure(now.Sub(run.LoadStart).Seconds())
		run.Resources = append(run.Resources, sample)
		run.CPUCores = roundFigure(float64(meter.totalCPUTime-firstCPUTime) / float64(now.Sub(firstAt)))
		previousAt = now
	}
	return nil
}

func roundFigure(value float64) float64 { return math.Round(value*100) / 100 }

func sleepUntil(ctx context.Context, deadline fabric.Instant) error {
	return sleep(ctx, deadline.Sub(driver.Now()))
}

// sampleRoles measures every role. elapsed is the time since the previous call.
func (meter *sampler) sampleRoles(ctx context.Context, elapsed time.Duration) history.ResourceSample {
	layout := meter.lab.Topology
	sample := history.ResourceSample{
		Switch:    meter.readProcesses(layout.Switches, elapsed),
		Reflector: meter.readProcesses(layout.Reflectors, elapsed),
		Rack:      meter.readProcesses(layout.RackHosts, elapsed),
	}
	sample.Switch.Goroutines, sample.Switch.Addresses = meter.readStatuses(ctx, layout.Switches)
	sample.Reflector.Goroutines, sample.Reflector.Addresses = meter.readStatuses(ctx, layout.Reflectors)
	sample.Rack.Goroutines, _ = meter.readStatuses(ctx, layout.RackHosts)
	meter.sampleCount++
	sample.Reflector.StoreSize = meter.measureStores()
	return sample
}

func (meter *sampler) readProcesses(nodes []topology.Node, elapsed time.Duration) (total history.RoleUsage) {
	previousCPUTime := meter.totalCPUTime
	for _, id := range meter.lab.listLocalIDs(nodes) {
		child := meter.lab.members[id].current.Load()
		current, isRead := readUsage(child)
		if !isRead {
			continue
		}
		meter.totalCPUTime += current.cpuTime - meter.cpuTimes[child]
		meter.cpuTimes[child] = current.cpuTime
		meter.peakRSS[id] = max(meter.peakRSS[id], current.rssMiB)
		total.Threads += current.threadCount
		total.RSS += current.rssMiB
	}
	total.RSS, total.CPUCores = roundFigure(total.RSS), roundFigure(float64(meter.totalCPUTime-previousCPUTime)/float64(elapsed))
	return total
}

// readStatuses asks the next few of nodes, and returns totals for all of them. The goroutines are scaled
// from the nodes that have ever answered.
func (meter *sampler) readStatuses(ctx context.Context, nodes []topology.Node) (goroutineCount, addressCount int) {
	local := meter.lab.listLocalIDs(nodes)
	statusCount := min(len(local), max(minStatusCount, (len(local)+maxStatusAge-1)/maxStatusAge))
	for index := range statusCount {
		id := local[(meter.sampleCount*statusCount+index)%len(local)]
		callContext, cancel := context.WithTimeout(ctx, statusSampleTimeout)
		if status, err := meter.lab.members[id].client.GetStatus(callContext); err == nil {
			// A node that is catching up has a partial table, and is not asked again for a while.
			if meter.goroutineCounts[id] = status.GoroutineCount; status.IsServing {
				meter.addressCounts[id] = status.AddressCount
			}
		}
		cancel()
	}
	answerCount := 0
	for _, id := range local {
		if count, hasAnswered := meter.goroutineCounts[id]; hasAnswered {
			goroutineCount, answerCount = goroutineCount+count, answerCount+1
		}
		addressCount += meter.addressCounts[id]
	}
	return goroutineCount * len(local) / max(1, answerCount), addressCount
}

// measureStores returns the size of all reflectors' stores in MiB, without those that it cannot read.
func (meter *sampler) measureStores() float64 {
	var total int64
	for _, id := range meter.lab.listLocalIDs(meter.lab.Topology.Reflectors) {
		_ = visitFiles(meter.lab.getDataPath(id), func(_ string, size int64) error {
			total += size
			return nil
		})
	}
	return roundFigure(float64(total) / mebibyte)
}

// recordPeakRSS combines the samples with the high-water mark of each node's current process.
func (meter *sampler) recordPeakRSS(run *history.Run) {
	layout := meter.lab.Topology
	for _, id := range meter.lab.listLocalIDs(layout.Reflectors, layout.Switches) {
		path := fmt.Sprintf("/proc/%d/status", meter.lab.members[id].current.Load().PID)
		if kibibytes := readNumber(path, "VmHWM:"); !math.IsInf(kibibytes, 1) {
			meter.peakRSS[id] = max(meter.peakRSS[id], kibibytes/1024)
		}
		if layout.Nodes[id].Role == scenario.RoleReflector {
			run.ReflectorRSS = append(run.ReflectorRSS, meter.peakRSS[id])
		} else {
			run.SwitchRSS = append(run.SwitchRSS, meter.peakRSS[id])
		}
	}
}
