package plan

import (
	"time"

	"bilvane.example/evpn/internal/lab/topology"
)

const (
	// preparationLead is how long before a prepared move both of its racks know of it.
	preparationLead = time.Second
	// preparedDowntime is how long before a prepared move its source stops taking frames.
	preparedDowntime = 2 * time.Millisecond
)

// markPreparedMoves chooses among the moves of managed VMs that have been in their racks for preparationLead of the load.
func (plan *Plan) markPreparedMoves() {
	source := plan.Topology.Scenario
	if source.Load.PreparedMoves == 0 {
		return
	}
	random, lastEventAt := newRandom(source, preparationStream), map[topology.VMID]time.Duration{}
	for index := range plan.Events {
		event := &plan.Events[index]
		isEligible := event.IsMove() && plan.GetVM(event.VM).IsManaged && event.At-lastEventAt[event.VM] > preparationLead
		event.IsPrepared, lastEventAt[event.VM] = isEligible && random.Float64() < source.Load.PreparedMoves, event.At
	}
}
