// Package pressure estimates how many threads compete for each CPU that this process may use. It performs
// no I/O of its own. journal/overload.md explains the estimate.
package pressure

import (
	"time"

	"bilvane.example/evpn/api/fabric"
)

const (
	// minCPUCount keeps a few busy threads on a small host from counting as a deep queue.
	minCPUCount = 4
	// cacheTime is the age up to which an estimate is reused.
	cacheTime = 2 * time.Millisecond
	// An idle loop takes a sample every sampleInterval, and an estimate takes one after minWindow, which
	// is five ticks of the CPU times.
	minWindow, sampleInterval = 50 * time.Millisecond, 250 * time.Millisecond
	// timeSlice is about the delay that each runnable thread ahead of this one adds.
	timeSlice = 3 * time.Millisecond
	// throttledDepth stands for a cgroup that exhausts its quota in every period. It defers a detection by the default period of 100 ms.
	throttledDepth = 6
)

// Source reads the kernel's statistics. A file that cannot be read is empty. Each result is valid until the next call.
type Source interface {
	// ReadLoad returns /proc/loadavg, whose runnable threads are those of the whole host.
	ReadLoad() []byte
	// ReadCPUTimes returns the start of /proc/stat.
	ReadCPUTimes() []byte
	// ReadThrottling returns cpu.stat of the cgroup whose quota limits this process.
	ReadThrottling() []byte
	GetAffinity() CPUSet
}

// CPUSet holds the CPUs on which this process may run.
type CPUSet interface {
	Count() int
	IsSet(cpu int) bool
}

// Host describes the computer.
type Host struct {
	CPUCount int
	// IsVirtualized means that a container replaces the files of /proc, as LXCFS does. The CPU times are then
	// those of this process's CPUs alone, under other numbers.
	IsVirtualized bool
}

// Estimator is not safe for concurrent use.
type Estimator struct {
	source Source
	host   Host

	estimatedAt fabric.Instant
	depth       int

	sampledAt fabric.Instant
	// ownCPUCount is the size of the affinity at the last sample.
	ownCPUCount int
	// times is empty unless the last sample read it, and usage is zero unless the last two did.
	times, spareTimes []cpuTimes
	usage             cpuUsage
	// lateness is the mean of the last window. The next one is being summed.
	lateness, latenessSum time.Duration
	wakeUpCount           int
	throttling            throttling
	throttledShare        float64
}

// New returns an estimator without a history.
func New(source Source, host Host) *Estimator {
	return &Estimator{source: source, host: host, ownCPUCount: host.CPUCount}
}

// RecordWakeUp must be called at each wake-up of the event loop, with the deadline of its timer.
func (e *Estimator) RecordWakeUp(now, deadline fabric.Instant) {
	if now >= deadline && deadline != 0 {
		e.latenessSum, e.wakeUpCount = e.latenessSum+now.Sub(deadline), e.wakeUpCount+1
	}
	if now.Sub(e.sampledAt) >= sampleInterval {
		e.takeSample(now)
	}
}

// GetRunQueueDepth returns the number of runnable threads per usable CPU, or an equivalent for a quota.
func (e *Estimator) GetRunQueueDepth(now fabric.Instant) int {
	if now.Sub(e.estimatedAt) >= cacheTime {
		if now.Sub(e.sampledAt) >= minWindow {
			e.takeSample(now)
		}
		e.estimatedAt = now
		e.depth = max(e.distributeThreads(parseRunnableCount(e.source.ReadLoad())), int(e.throttledShare*throttledDepth))
	}
	return e.depth
}

func (e *Estimator) isConfined() bool { return e.host.IsVirtualized || e.ownCPUCount < e.host.CPUCount }

// getMaxDepth returns the depth if all runnable threads of the host were on this process's CPUs.
func (e *Estimator) getMaxDepth(runnableCount int) int {
	return runnableCount / max(minCPUCount, e.ownCPUCount)
}

// distributeThreads returns this process's part of the host's runnable threads. A CPU with idle time has no
// queue, so the threads that wait are on the saturated ones.
func (e *Estimator) distributeThreads(runnableCount int) int {
	usage := &e.usage
	if usage.ownCount == 0 {
		return runnableCount / max(minCPUCount, e.host.CPUCount)
	}
	evenDepth := (float64(runnableCount) - usage.unsaturatedLoad) / float64(max(minCPUCount, usage.saturatedCount))
	// The saturated CPUs may have unequal queues, which only the delay of this process shows.
	ownDepth := min(int(e.lateness/timeSlice), e.getMaxDepth(runnableCount))
	return int(max(evenDepth, float64(ownDepth)) * float64(usage.ownSaturatedCount) / float64(usage.ownCount))
}

func (e *Estimator) takeSample(now fabric.Instant) {
	affinity := e.source.GetAffinity()
	e.sampledAt, e.ownCPUCount = now, affinity.Count()
	if e.wakeUpCount > 0 {
		e.lateness, e.latenessSum, e.wakeUpCount = e.latenessSum/time.Duration(e.wakeUpCount), 0, 0
	}
	if current := parseThrottling(e.source.ReadThrottling()); current.periodCount-e.throttling.periodCount >= minPeriodCount {
		if e.throttling.periodCount > 0 {
			e.throttledShare = float64(current.throttledCount-e.throttling.throttledCount) / float64(current.periodCount-e.throttling.periodCount)
		}
		e.throttling = current
	}
	// The CPU times are expensive to read, and matter only if a queue could be here and not everywhere.
	if !e.isConfined() || !e.host.IsVirtualized && e.getMaxDepth(parseRunnableCount(e.source.ReadLoad())) < 2 {
		e.times, e.usage = e.times[:0], cpuUsage{}
		return
	}
	previous := e.times
	e.times, e.spareTimes = appendCPUTimes(e.spareTimes[:0], e.source.ReadCPUTimes()), previous
	e.usage = computeUsage(previous, e.times, affinity, e.host)
}

// cpuUsage describes the host's CPUs between two samples.
type cpuUsage struct {
	saturatedCount, ownCount, ownSaturatedCount int
	// unsaturatedLoad is the mean number of threads that ran on the other CPUs.
	unsaturatedLoad float64
}

// computeUsage returns zero unless both samples have the same CPUs.
func computeUsage(before, after []cpuTimes, affinity CPUSet, host Host) (usage cpuUsage) {
	const saturatedUtilization = 0.9
	if len(before) != len(after) {
		return usage
	}
	// A CPU that the container hides counts as saturated, which spreads the threads over the whole host.
	usage.saturatedCount = max(0, host.CPUCount-len(after))
	for index, times := range after {
		busy, idle := times.busyTicks-before[index].busyTicks, times.idleTicks-before[index].idleTicks
		utilization, isOwn := float64(busy)/float64(max(1, busy+idle)), host.IsVirtualized || affinity.IsSet(times.cpu)
		if isOwn {
			usage.ownCount++
		}
		if utilization < saturatedUtilization {
			usage.unsaturatedLoad += utilization
		} else if usage.saturatedCount++; isOwn {
			usage.ownSaturatedCount++
		}
	}
	return usage
}
