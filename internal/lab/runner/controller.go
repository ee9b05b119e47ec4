package runner

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/lab/plan"
	"bilvane.example/evpn/internal/lab/scenario"
	"bilvane.example/evpn/internal/lab/topology"
)

// AllFaults selects every active fault. Fault IDs count from 1.
const AllFaults = 0

// ActiveFault is a fault that was injected by hand.
type ActiveFault struct {
	ID          int    `json:"id"`
	Description string `json:"description"`
}

// Move is one migration. Racks count from 0, as in a scenario.
type Move struct {
	VM   topology.VMID `json:"vm"`
	From int           `json:"from_rack"`
	To   int           `json:"to_rack"`
}

// PingRequest is one echo request.
type PingRequest struct {
	Source topology.VMID `json:"source"`
	// Destination defaults to a VM of the source's tenant segment in another rack.
	Destination *topology.VMID `json:"destination,omitempty"`
	Timeout     time.Duration  `json:"timeout_ns"`
}

// PingResult is the outcome of a PingRequest. Racks count from 0, and paths name switches.
type PingResult struct {
	Source          topology.VMID `json:"source"`
	SourceRack      int           `json:"source_rack"`
	Destination     topology.VMID `json:"destination"`
	DestinationRack int           `json:"destination_rack"`
	IsAnswered      bool          `json:"answered"`
	RoundTripMillis float64       `json:"round_trip_ms"`
	Path            []string      `json:"path"`
	ReturnPath      []string      `json:"return_path"`
}

// controller executes the manual commands on a running lab, one at a time.
type controller struct {
	lab         *lab
	mutex       sync.Mutex
	random      *rand.Rand
	resolver    *plan.Resolver
	injections  []*injection
	lastFaultID int
	// locations holds the current rack of each VM. Every move goes through the controller.
	locations []fabric.RackID
}

func newController(instance *lab) *controller {
	layout := instance.Topology
	control := &controller{lab: instance, random: rand.New(rand.NewPCG(layout.Scenario.Seed, 0))}
	control.resolver = plan.NewResolver(layout, control.random)
	for _, vm := range layout.VMs {
		control.locations = append(control.locations, vm.Rack)
	}
	return control
}

func (control *controller) describeInjections(injections ...*injection) []ActiveFault {
	var faults []ActiveFault
	for _, applied := range injections {
		faults = append(faults, ActiveFault{ID: applied.fault.ID, Description: control.lab.describeFault(applied.fault)})
	}
	return faults
}

func (control *controller) listFaults() []ActiveFault {
	control.mutex.Lock()
	defer control.mutex.Unlock()
	return control.describeInjections(control.injections...)
}

func (control *controller) injectFault(ctx context.Context, source scenario.Fault) ([]ActiveFault, error) {
	control.mutex.Lock()
	defer control.mutex.Unlock()
	validated := scenario.Scenario{Topology: control.lab.Topology.Scenario.Topology, Faults: []scenario.Fault{source}}
	validated.ApplyDefaults()
	if err := validated.Validate(); err != nil {
		return nil, err
	}
	var active []plan.Fault
	for _, applied := range control.injections {
		active = append(active, *applied.fault)
	}
	fault, isResolved := control.resolver.ResolveFault(validated.Faults[0], active)
	if !isResolved {
		return nil, errors.New("the target is already killed or matches nothing")
	}
	control.lastFaultID++
	fault.ID = control.lastFaultID
	applied, err := control.lab.injectFault(&fault)
	if err != nil {
		return nil, err
	}
	control.injections = append(control.injections, applied)
	if fault.Action == scenario.ActionEvacuate {
		go control.evacuateRacks(ctx, applied)
	}
	if fault.For > 0 {
		time.AfterFunc(fault.For, func() {
			// The fault may have been undone by hand, and any other failure stops the lab.
			_, _ = control.undoFaults(ctx, fault.ID)
		})
	}
	return control.describeInjections(applied), nil
}

func (control *controller) undoFaults(ctx context.Context, id int) ([]ActiveFault, error) {
	control.mutex.Lock()
	defer control.mutex.Unlock()
	var undone, remaining []*injection
	for _, applied := range control.injections {
		if id != AllFaults && applied.fault.ID != id {
			remaining = append(remaining, applied)
		} else if err := control.lab.undoFault(ctx, applied); err != nil {
			control.lab.fail(err)
			return nil, err
		} else {
			undone = append(undone, applied)
		}
	}
	if id != AllFaults && len(undone) == 0 {
		return nil, fmt.Errorf("fault %d is not active; see 'evpn lab fault list'", id)
	}
	control.injections = remaining
	return control.describeInjections(undone...), nil
}

// evacuateRacks moves VMs until the racks of applied are empty or applied is undone.
func (control *controller) evacuateRacks(ctx context.Context, applied *injection) {
	var interval time.Duration
	if rate := applied.fault.MovesPerSecond; rate > 0 {
		interval = time.Duration(float64(time.Second) / rate)
	}
	for next, due := 0, time.Now(); next >= 0 && sleep(ctx, time.Until(due)) == nil; due = due.Add(interval) {
		next = control.evacuateNextVM(ctx, applied, next)
	}
}

// evacuateNextVM moves the first VM from index first on that is in an evacuated rack, preferably
// within its site. It returns the index after that VM, or -1 when the evacuation is over.
func (control *controller) evacuateNextVM(ctx context.Context, applied *injection, first int) int {
	control.mutex.Lock()
	defer control.mutex.Unlock()
	layout := control.lab.Topology
	isEvacuated := func(rack fabric.RackID) bool { return slices.Contains(applied.fault.Racks, rack) }
	offset := slices.IndexFunc(control.locations[first:], isEvacuated)
	if offset < 0 || !slices.Contains(control.injections, applied) {
		return -1
	}
	id := topology.VMID(first + offset)
	destinations := slices.DeleteFunc(slices.Clone(layout.SiteRacks[layout.GetRack(control.locations[id]).Site]), isEvacuated)
	if len(destinations) == 0 {
		destinations = slices.DeleteFunc(slices.Concat(layout.SiteRacks...), isEvacuated)
	}
	err := errors.New("every rack is evacuated")
	if len(destinations) > 0 {
		err = control.moveLocked(ctx, id, destinations[control.random.IntN(len(destinations))])
	}
	if err != nil {
		control.lab.printProgress("evacuation stopped: %v", err)
		return -1
	}
	return int(id) + 1
}

func (control *controller) validateVM(id topology.VMID) error {
	if int(id) >= len(control.locations) {
		return fmt.Errorf("VM %d does not exist: expected 0 to %d", id, len(control.locations)-1)
	}
	return nil
}

func (control *controller) moveVM(ctx context.Context, id topology.VMID, rack int) (Move, error) {
	control.mutex.Lock()
	defer control.mutex.Unlock()
	if err := control.validateVM(id); err != nil {
		return Move{}, err
	}
	if rackCount := len(control.lab.Topology.Racks); rack < 0 || rack >= rackCount {
		return Move{}, fmt.Errorf("rack %d does not exist: expected 0 to %d", rack, rackCount-1)
	}
	move := Move{VM: id, From: int(control.locations[id]) - 1, To: rack}
	return move, control.moveLocked(ctx, id, fabric.RackID(rack+1))
}

func (control *controller) moveLocked(ctx context.Context, id topology.VMID, to fabric.RackID) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	layout := control.lab.Topology
	for _, host := range slices.Compact([]topology.NodeID{layout.GetRack(control.locations[id]).Host, layout.GetRack(to).Host}) {
		if err := control.lab.members[host].client.MoveVM(ctx, id, to); err != nil {
			return err
		}
	}
	control.locations[id] = to
	return nil
}

// preparePing returns the two VMs of ping and their racks.
func (control *controller) preparePing(ping PingRequest) (PingResult, error) {
	control.mutex.Lock()
	defer control.mutex.Unlock()
	if err := control.validateVM(ping.Source); err != nil {
		return PingResult{}, err
	}
	layout, sourceRack := control.lab.Topology, control.locations[ping.Source]
	if ping.Destination == nil {
		segment := layout.GetSegment(layout.VMs[ping.Source].VNI)
		offset := slices.IndexFunc(control.locations[segment.FirstVM:][:segment.VMCount], func(rack fabric.RackID) bool { return rack != sourceRack })
		if offset < 0 {
			return PingResult{}, fmt.Errorf("the tenant segment of VM %d has no VM in another rack; name a destination", ping.Source)
		}
		ping.Destination = new(segment.FirstVM + topology.VMID(offset))
	}
	if err := control.validateVM(*ping.Destination); err != nil {
		return PingResult{}, err
	}
	return PingResult{
		Source: ping.Source, SourceRack: int(sourceRack) - 1,
		Destination: *ping.Destination, DestinationRack: int(control.locations[*ping.Destination]) - 1,
	}, nil
}

func (control *controller) pingVM(ctx context.Context, ping PingRequest) (PingResult, error) {
	result, err := control.preparePing(ping)
	if err != nil {
		return result, err
	}
	ctx, cancel := context.WithTimeout(ctx, ping.Timeout+requestTimeout)
	defer cancel()
	layout := control.lab.Topology
	reply, err := control.lab.members[layout.Racks[result.SourceRack].Host].client.Ping(ctx, result.Source, result.Destination, ping.Timeout)
	listNames := func(path []fabric.RouterID) []string {
		names := []string{}
		for _, routerID := range path {
			if id := layout.FindRouter(routerID); id != topology.NoNode {
				names = append(names, layout.Nodes[id].Name)
			}
		}
		return names
	}
	result.IsAnswered, result.RoundTripMillis = reply.IsAnswered, roundFigure(reply.RoundTrip.Seconds()*1000)
	result.Path, result.ReturnPath = listNames(reply.Path), listNames(reply.ReturnPath)
	return result, err
}
