package pressure

import (
	"bytes"
	"strconv"
)

// minPeriodCount is the number of quota periods over which the throttled share is measured.
const minPeriodCount = 2

// parseCount returns zero for text that is not a number.
func parseCount(text []byte) int {
	count, err := strconv.Atoi(string(bytes.TrimSpace(text)))
	if err != nil {
		return 0
	}
	return count
}

// parseRunnableCount returns the 2 of "0.20 0.18 0.12 2/80 11206".
func parseRunnableCount(text []byte) int {
	prefix, _, isFound := bytes.Cut(text, []byte("/"))
	if !isFound {
		return 0
	}
	return parseCount(prefix[bytes.LastIndexByte(prefix, ' ')+1:])
}

type cpuTimes struct{ cpu, busyTicks, idleTicks int }

// appendCPUTimes parses the lines "cpuN user nice system idle iowait irq softirq steal ..." of /proc/stat.
func appendCPUTimes(times []cpuTimes, text []byte) []cpuTimes {
	const idleColumn, ioWaitColumn, stealColumn = 4, 5, 8
	for line := range bytes.Lines(text) {
		rest, isCPU := bytes.CutPrefix(line, []byte("cpu"))
		if !isCPU || len(rest) == 0 || rest[0] == ' ' {
			continue
		}
		var current cpuTimes
		column := 0
		for field := range bytes.FieldsSeq(rest) {
			switch {
			case column == 0:
				current.cpu = parseCount(field)
			case column == idleColumn || column == ioWaitColumn:
				current.idleTicks += parseCount(field)
			case column <= stealColumn:
				current.busyTicks += parseCount(field)
			}
			column++
		}
		times = append(times, current)
	}
	return times
}

// CountCPUs returns the number of CPUs in the text of /proc/stat.
func CountCPUs(text []byte) int { return len(appendCPUTimes(nil, text)) }

type throttling struct{ periodCount, throttledCount int }

// parseThrottling reads cpu.stat of either cgroup version.
func parseThrottling(text []byte) (counts throttling) {
	for line := range bytes.Lines(text) {
		switch name, value, _ := bytes.Cut(line, []byte(" ")); string(name) {
		case "nr_periods":
			counts.periodCount = parseCount(value)
		case "nr_throttled":
			counts.throttledCount = parseCount(value)
		}
	}
	return counts
}
