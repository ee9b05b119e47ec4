package workload

import (
	"errors"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/lab/plan"
	"bilvane.example/evpn/internal/rack"
)

// prepareMove tells the local racks of event. sequence is the number of the VM's next location epoch.
func (workload *Workload) prepareMove(now fabric.Instant, event plan.Event, sequence fabric.Sequence) (err error) {
	if workload.locations[event.VM] == event.From {
		err = workload.Migrator.PrepareDeparture(now, event.From, workload.plan.GetKey(event.VM), event.To)
	}
	if !workload.localRacks[event.To] {
		return err
	}
	workload.preparedRacks[event.VM] = event.To
	return errors.Join(err, workload.AddVM(now, event.To, rack.Arrival{VM: workload.describeVM(event.VM, event.At), IsMigration: true, Sequence: sequence, State: api.VMInactive}))
}

func (workload *Workload) pauseSource(now fabric.Instant, event plan.Event) error {
	if workload.locations[event.VM] != event.From {
		return nil
	}
	workload.isPaused[event.VM] = true
	return workload.Migrator.PauseVM(now, event.From, workload.plan.GetKey(event.VM))
}
