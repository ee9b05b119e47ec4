package main

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"syscall"
	"time"
	"unsafe"
)

func readNumbers(path string, first, count int) (numbers []float64) {
	for _, field := range strings.Fields(strings.ReplaceAll(string(requireValue(os.ReadFile(path))), "/", " "))[first : first+count] {
		numbers = append(numbers, requireValue(strconv.ParseFloat(field, 64)))
	}
	return numbers
}

// readIdleSeconds sums the idle time of the cores in the affinity mask.
func readIdleSeconds() (seconds float64) {
	var mask [128]byte
	if _, _, errno := syscall.RawSyscall(syscall.SYS_SCHED_GETAFFINITY, 0, uintptr(len(mask)), uintptr(unsafe.Pointer(&mask))); errno != 0 {
		requireSuccess(os.NewSyscallError("sched_getaffinity", errno))
	}
	for _, line := range strings.Split(string(requireValue(os.ReadFile("/proc/stat"))), "\ncpu")[1:] {
		var core, user, nice, system, idle, ioWait int
		if requireValue(fmt.Sscan(line, &core, &user, &nice, &system, &idle, &ioWait)); mask[core/8]>>(core%8)&1 != 0 {
			seconds += float64(idle+ioWait) / 100
		}
	}
	return seconds
}

// monitorHost records steal time, the load average, the run queue, idle cores, and each wake-up that is over 20 ms late.
func (run *harness) monitorHost() {
	record, before, totalTicks := run.record, readNumbers("/proc/stat", 1, 8), 0.0
	record.MaxRunnableCounts, record.IdleCoreCounts = map[time.Duration]float64{}, map[time.Duration]float64{}
	idleSeconds, idleReadAt := readIdleSeconds(), getElapsed()
	for previous := getElapsed(); previous < record.End; {
		time.Sleep(10 * time.Millisecond)
		load, now, second := readNumbers("/proc/loadavg", 0, 4), getElapsed(), previous.Truncate(time.Second)
		record.MaxLoadAverage, record.MaxRunnableCounts[second] = max(record.MaxLoadAverage, load[0]), max(record.MaxRunnableCounts[second], load[3])
		if now-previous > 30*time.Millisecond {
			record.Stalls = append(record.Stalls, Stall{previous, now - previous})
		}
		if previous = now; now-second >= time.Second {
			total := readIdleSeconds()
			record.IdleCoreCounts[second], idleSeconds, idleReadAt = (total-idleSeconds)/(now-idleReadAt).Seconds(), total, now
		}
	}
	after := readNumbers("/proc/stat", 1, 8)
	for index := range after {
		totalTicks += after[index] - before[index]
	}
	record.StealPercent = 100 * (after[7] - before[7]) / totalTicks
}
