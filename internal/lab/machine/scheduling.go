package machine

import (
	"math"
	"syscall"

	"golang.org/x/sys/unix"
)

// A reflector or a rack process serves a hundred switches and wakes them in a row. So switches run
// under SCHED_BATCH, in which a process that wakes up preempts nobody, and at a lower priority.
// A failure to apply either costs only latency. They are not bound to cores: see journal/overload.md.
const (
	minNiceIncrement, maxNiceIncrement = 4, 10
	// Each increment divides a thread's weight in the kernel's scheduler by niceFactor.
	niceFactor = 1.25
	// switchWeightRatio is the weight of a host's switches over that of its reflectors. With more, a reflector gets less of a core than a
	// high rate of moves needs. With less, switches miss their BFD while the reflectors recover (journal/order-under-overload.md).
	switchWeightRatio = 6.5
)

// ComputeNiceIncrement returns that of the switches of a host with switchCount of them and reflectorCount reflectors.
func ComputeNiceIncrement(switchCount, reflectorCount int) int {
	increment := minNiceIncrement
	for reflectorCount > 0 && increment < maxNiceIncrement && float64(switchCount)/math.Pow(niceFactor, float64(increment)) > switchWeightRatio*float64(reflectorCount) {
		increment++
	}
	return increment
}

// setBatchScheduling sets the policy that the calling thread's next child inherits.
func setBatchScheduling(isBatch bool) {
	if attributes, err := unix.SchedGetAttr(0, 0); err == nil {
		if attributes.Policy = unix.SCHED_NORMAL; isBatch {
			attributes.Policy = unix.SCHED_BATCH
		}
		_ = unix.SchedSetAttr(0, attributes, 0)
	}
}

func (child *Process) lowerPriority(niceIncrement int) {
	// The system call returns 20 - nice.
	if priority, err := syscall.Getpriority(syscall.PRIO_PROCESS, 0); err == nil {
		_ = syscall.Setpriority(syscall.PRIO_PGRP, child.PID, 20-priority+niceIncrement)
	}
}
