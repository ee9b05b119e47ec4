package machine

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// A reflector or a rack process serves a hundred switches and wakes them in a row. So switches run
// under SCHED_BATCH, in which a process that wakes up preempts nobody, and at a lower priority.
// A failure to apply either costs only latency. They are not bound to cores: see journal/overload.md.
const niceIncrement = 4

// setBatchScheduling sets the policy that the calling thread's next child inherits.
func setBatchScheduling(isBatch bool) {
	if attributes, err := unix.SchedGetAttr(0, 0); err == nil {
		if attributes.Policy = unix.SCHED_NORMAL; isBatch {
			attributes.Policy = unix.SCHED_BATCH
		}
		_ = unix.SchedSetAttr(0, attributes, 0)
	}
}

func (child *Process) lowerPriority() {
	// The system call returns 20 - nice.
	if priority, err := syscall.Getpriority(syscall.PRIO_PROCESS, 0); err == nil {
		_ = syscall.Setpriority(syscall.PRIO_PGRP, child.PID, 20-priority+niceIncrement)
	}
}
