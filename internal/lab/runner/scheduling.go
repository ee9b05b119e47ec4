package runner

import (
	"os"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// From crowdedSwitchCount switches per core, each is bound to coresPerGroup cores. With only one, a
// busy switch could not leave a core that a reflector has taken.
const crowdedSwitchCount, coresPerGroup = 16, 4

// placement is how the kernel schedules a child. A failure to apply it costs only latency.
type placement struct {
	// isBatch selects SCHED_BATCH, under which a process that wakes up preempts nobody. Switches run
	// that way, because a reflector or the ingress of a broadcast wakes hundreds of them in a row.
	isBatch bool
	cores   unix.CPUSet
}

var getAllowedCores = sync.OnceValue(func() (cores unix.CPUSet) {
	_ = unix.SchedGetaffinity(os.Getpid(), &cores)
	return cores
})

// placeSwitch spreads the switches of a crowded host over its cores. Left alone, the kernel queues a
// woken process behind its waker while other cores are idle.
func placeSwitch(index, switchCount int) placement {
	allowed := getAllowedCores()
	result := placement{isBatch: true, cores: allowed}
	if allowed.Count() == 0 || switchCount < crowdedSwitchCount*allowed.Count() {
		return result
	}
	result.cores.Zero()
	groupCount := max(1, allowed.Count()/coresPerGroup)
	for core, position := 0, 0; position < allowed.Count(); core++ {
		if !allowed.IsSet(core) {
			continue
		}
		if position%groupCount == index%groupCount {
			result.cores.Set(core)
		}
		position++
	}
	return result
}

// applyToThread sets what the calling thread's next child inherits.
func (p *placement) applyToThread() {
	_ = unix.SchedSetaffinity(0, &p.cores)
	if attributes, err := unix.SchedGetAttr(0, 0); err == nil {
		if attributes.Policy = unix.SCHED_NORMAL; p.isBatch {
			attributes.Policy = unix.SCHED_BATCH
		}
		_ = unix.SchedSetAttr(0, attributes, 0)
	}
}

// lowerPriority is for switches: a reflector or a rack process serves a hundred of them, and needs
// more than an equal share of a busy core. A failure costs only latency.
func (child *process) lowerPriority() {
	const niceIncrement = 4
	// The system call returns 20 - nice.
	if priority, err := syscall.Getpriority(syscall.PRIO_PROCESS, 0); err == nil {
		_ = syscall.Setpriority(syscall.PRIO_PGRP, child.pid, 20-priority+niceIncrement)
	}
}
