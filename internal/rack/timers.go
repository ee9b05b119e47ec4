package rack

import "bilvane.example/evpn/api/fabric"

// timer schedules a VM's next announcement. It is canceled if the VM's generation has changed.
type timer struct {
	at         fabric.Instant
	slot       slot
	generation uint32
}

// timerQueue is a binary min-heap by timer.at. It holds one timer for each pending VM, and
// canceled timers until they are due. container/heap would allocate for every push and pop.
type timerQueue []timer

func (queue timerQueue) getDeadline() fabric.Instant {
	if len(queue) == 0 {
		return fabric.Never
	}
	return queue[0].at
}

func (queue *timerQueue) push(added timer) {
	timers := append(*queue, added)
	index := len(timers) - 1
	for ; index > 0 && timers[(index-1)/2].at > added.at; index = (index - 1) / 2 {
		timers[index] = timers[(index-1)/2]
	}
	timers[index], *queue = added, timers
}

// pop removes the earliest timer of a queue that is not empty.
func (queue *timerQueue) pop() timer {
	timers, count := *queue, len(*queue)-1
	earliest, last, index := timers[0], timers[count], 0
	for child := 1; child < count; child = 2*index + 1 {
		if child+1 < count && timers[child+1].at < timers[child].at {
			child++
		}
		if timers[child].at >= last.at {
			break
		}
		timers[index], index = timers[child], child
	}
	timers[index], *queue = last, timers[:count]
	return earliest
}
