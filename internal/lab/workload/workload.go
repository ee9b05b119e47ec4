// Package workload runs one rack process's share of a lab's plan on a rack.Host, open loop, and
// records the test packets. It performs no I/O, so the rack daemon and the simulator share it.
package workload

import (
	"fmt"
	"slices"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/lab/history"
	"bilvane.example/evpn/internal/lab/plan"
	"bilvane.example/evpn/internal/lab/topology"
	"bilvane.example/evpn/internal/rack"
)

const (
	// sendTick is the granularity of wake-ups for packets. VM events are not rounded.
	sendTick = time.Millisecond
	// maxLookahead bounds the search for this process's next packet, and so the work of one call.
	maxLookahead = 50 * time.Millisecond
)

// Workload is the node.Machine of a lab's rack process. It has the methods of its rack.Host, and
// holds the initial announcements until AnnounceAll. After any method that changes its state, the
// caller runs Advance.
type Workload struct {
	*rack.Host
	environment node.Environment
	plan        *plan.Plan
	recorder    *history.Recorder
	localRacks  map[fabric.RackID]bool
	// locations has an entry for each VM that is ever in a local rack. It is NoRack while the VM is
	// elsewhere.
	locations map[topology.VMID]fabric.RackID
	// preparedRacks has the local rack in which a VM is inactive. isPaused marks a local VM that takes no frames.
	preparedRacks map[topology.VMID]fabric.RackID
	isPaused      map[topology.VMID]bool
	// events holds the events that involve a local rack and have not run yet.
	events []plan.Handover
	// queries holds those of all VMs that are not due yet.
	queries []plan.IPQuery

	// loadStart is zero until StartLoad.
	loadStart     fabric.Instant
	loadWallClock fabric.Timestamp
	packets       *plan.PacketIterator
	nextPacket    plan.Packet
	hasNextPacket bool

	pings          pingTable
	payload, frame []byte
}

var _ node.Machine = (*Workload)(nil)

// New returns the workload of the racks in settings, which host their initial VMs from schedule's
// topology. recorder is normally also environment.Observer.
func New(settings config.RackHost, environment node.Environment, schedule *plan.Plan, recorder *history.Recorder) *Workload {
	workload := &Workload{
		environment:   environment,
		plan:          schedule,
		recorder:      recorder,
		queries:       schedule.IPQueries,
		localRacks:    make(map[fabric.RackID]bool),
		locations:     make(map[topology.VMID]fabric.RackID),
		preparedRacks: make(map[topology.VMID]fabric.RackID),
		isPaused:      make(map[topology.VMID]bool),
	}
	settings.Racks = slices.Clone(settings.Racks)
	rackSettings := make(map[fabric.RackID]*config.Rack)
	for index := range settings.Racks {
		local := &settings.Racks[index]
		local.VMs = slices.Clone(local.VMs)
		workload.localRacks[local.ID], rackSettings[local.ID] = true, local
	}
	for index, vm := range schedule.Topology.VMs {
		if local, id := rackSettings[vm.Rack], topology.VMID(index); local != nil {
			local.VMs = append(local.VMs, workload.describeVM(id, 0))
			workload.locations[id] = vm.Rack
		}
	}
	workload.events = workload.ScheduleEvents(0)
	for _, event := range workload.events {
		if _, isKnown := workload.locations[event.VM]; !isKnown {
			workload.locations[event.VM] = fabric.NoRack
		}
	}
	workload.Host = rack.New(settings, environment)
	workload.HoldAnnouncements()
	workload.SetReceiver(workload.receiveFrame)
	return workload
}

func (workload *Workload) describeVM(id topology.VMID, at time.Duration) config.VM {
	vm := workload.plan.GetVM(id)
	return config.VM{VNI: vm.VNI, MAC: id.MAC(), IP: workload.plan.GetIPAt(id, at), IsManaged: vm.IsManaged}
}

// ScheduleEvents returns the local events for rack processes whose clocks are each wrong by up to clockError. It reads
// only constant state, and takes too long for the event loop in a large plan.
func (workload *Workload) ScheduleEvents(clockError time.Duration) []plan.Handover {
	return workload.plan.ScheduleHandovers(clockError, func(event plan.Event) bool {
		return workload.localRacks[event.From] || workload.localRacks[event.To]
	})
}

// SetEvents takes a result of ScheduleEvents. It has no effect after StartLoad. It fails after start, because
// other hosts then already run the VMs that have not left this one.
func (workload *Workload) SetEvents(now, start fabric.Instant, events []plan.Handover) error {
	if workload.loadStart != 0 {
		return nil
	}
	if now > start {
		return fmt.Errorf("scheduled the events %v after the start of the load", now.Sub(start))
	}
	workload.events = events
	return nil
}

// StartLoad starts the plan at start, which may be in the future. A managed VM's sequence number
// is wallClock plus the time of its event, so every rack process must get the same wallClock, later
// than the wall clock at which any of them started. Only the first call has an effect.
func (workload *Workload) StartLoad(start fabric.Instant, wallClock fabric.Timestamp) {
	if workload.loadStart != 0 {
		return
	}
	workload.loadStart, workload.loadWallClock = start, wallClock
	workload.packets = workload.plan.IteratePackets(func(flow *plan.Flow) bool { return workload.localRacks[flow.SourceRack] })
	workload.findNextPacket(0)
}

// HandleDatagram implements node.Machine. The plan is the ground truth, so a VM that has left by
// now must not answer this input, however late the process runs.
func (workload *Workload) HandleDatagram(now fabric.Instant, channel node.Channel, from fabric.Endpoint, payload []byte) {
	workload.runEvents(now)
	workload.Host.HandleDatagram(now, channel, from, payload)
}

// Advance implements node.Machine.
func (workload *Workload) Advance(now fabric.Instant) fabric.Instant {
	if workload.loadStart == 0 {
		return workload.Host.Advance(now)
	}
	workload.runEvents(now)
	workload.sendPackets(now, now.Sub(workload.loadStart))
	deadline := workload.Host.Advance(now)
	if len(workload.events) > 0 {
		deadline = min(deadline, workload.loadStart.Add(workload.events[0].Due))
	}
	if len(workload.queries) > 0 {
		deadline = min(deadline, workload.loadStart.Add(workload.queries[0].At))
	}
	if workload.hasNextPacket {
		deadline = min(deadline, workload.loadStart.Add((workload.nextPacket.At + sendTick - 1).Truncate(sendTick)))
	}
	return deadline
}

// runEvents applies every event that is due. The packets scheduled before an event go first, so
// exactly one process sends each packet: the one that hosted its source at the scheduled time.
func (workload *Workload) runEvents(now fabric.Instant) {
	for workload.loadStart != 0 && len(workload.events) > 0 && workload.loadStart.Add(workload.events[0].Due) <= now {
		event := workload.events[0]
		workload.events = workload.events[1:]
		workload.sendPackets(now, event.Due-1)
		if err := workload.applyEvent(now, event); err != nil {
			workload.environment.Logger.Error("cannot apply a plan event", "at", event.At, "vm", event.VM, "error", err)
		}
	}
}

func (workload *Workload) applyEvent(now fabric.Instant, event plan.Handover) error {
	sequence := fabric.Sequence(workload.loadWallClock.Add(event.At))
	switch event.Phase {
	case plan.PhasePreparation:
		return workload.prepareMove(now, event.Event, sequence)
	case plan.PhasePause:
		return workload.pauseSource(now, event.Event)
	case plan.PhaseDeparture:
		return workload.relocateVM(now, plan.Event{VM: event.VM}, 0)
	case plan.PhaseCompletion:
	}
	if from := workload.locations[event.VM]; from != fabric.NoRack && event.To == fabric.NoRack {
		workload.locations[event.VM] = fabric.NoRack
		return workload.DeleteVM(now, from, workload.plan.GetKey(event.VM))
	}
	return workload.relocateVM(now, event.Event, sequence)
}

// relocateVM removes event.VM from its local rack, if any, and adds it to event.To if that is local.
func (workload *Workload) relocateVM(now fabric.Instant, event plan.Event, sequence fabric.Sequence) error {
	if from := workload.locations[event.VM]; from != fabric.NoRack {
		workload.locations[event.VM] = fabric.NoRack
		delete(workload.isPaused, event.VM)
		if _, err := workload.RemoveVM(from, workload.plan.GetKey(event.VM)); err != nil {
			return err
		}
	}
	if !workload.localRacks[event.To] {
		return nil
	}
	if workload.locations[event.VM] = event.To; workload.preparedRacks[event.VM] == event.To {
		delete(workload.preparedRacks, event.VM)
		return workload.ActivateVM(now, event.To, workload.plan.GetKey(event.VM))
	}
	return workload.AddVM(now, event.To, rack.Arrival{VM: workload.describeVM(event.VM, event.At), IsMigration: event.IsMove(), Sequence: sequence})
}
