package runner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/lab/control"
	"bilvane.example/evpn/internal/lab/history"
	"bilvane.example/evpn/internal/lab/plan"
	"bilvane.example/evpn/internal/lab/scenario"
	"bilvane.example/evpn/internal/lab/topology"
)

// controller executes the manual commands on a running lab, one at a time.
type controller struct {
	lab         *lab
	mutex       sync.Mutex
	random      *rand.Rand
	resolver    *plan.Resolver
	injections  []*injection
	lastFaultID int
	// isChecked means that the lab runs a load. records then holds the faults that have ended, and
	// refusal, if set, why no fault can be injected.
	isChecked bool
	records   []history.Fault
	refusal   error
	// locations holds the current rack of each VM. Every move goes through the controller.
	locations []fabric.RackID
}

func newController(instance *lab) *controller {
	layout := instance.Topology
	server := &controller{lab: instance, random: rand.New(rand.NewPCG(layout.Scenario.Seed, 0))}
	server.resolver = plan.NewResolver(layout, server.random)
	for _, vm := range layout.VMs {
		server.locations = append(server.locations, vm.Rack)
	}
	return server
}

func (server *controller) describeInjections(injections ...*injection) []control.ActiveFault {
	var faults []control.ActiveFault
	for _, applied := range injections {
		faults = append(faults, control.ActiveFault{ID: applied.fault.ID, Description: server.lab.describeFault(applied.fault)})
	}
	return faults
}

func (server *controller) listFaults() []control.ActiveFault {
	server.mutex.Lock()
	defer server.mutex.Unlock()
	return server.describeInjections(server.injections...)
}

func (server *controller) injectFault(ctx context.Context, source scenario.Fault) ([]control.ActiveFault, error) {
	server.mutex.Lock()
	defer server.mutex.Unlock()
	if server.refusal != nil {
		return nil, server.refusal
	}
	if source.Action == scenario.ActionBurst {
		return nil, errors.New("the action burst creates VMs, which only a scenario's plan can do")
	}
	validated := scenario.Scenario{Topology: server.lab.Topology.Scenario.Topology, Faults: []scenario.Fault{source}}
	validated.ApplyDefaults()
	if err := validated.Validate(); err != nil {
		return nil, err
	}
	var active []plan.Fault
	for _, applied := range server.injections {
		active = append(active, *applied.fault)
	}
	fault, isResolved := server.resolver.ResolveFault(validated.Faults[0], active)
	if !isResolved {
		return nil, errors.New("the target is already killed or matches nothing")
	}
	server.lastFaultID++
	fault.ID = server.lastFaultID
	applied, err := server.lab.injectFault(&fault)
	if err != nil {
		return nil, err
	}
	server.injections = append(server.injections, applied)
	if fault.Action == scenario.ActionEvacuate {
		go server.evacuateRacks(ctx, applied)
	}
	if fault.For > 0 {
		time.AfterFunc(fault.For, func() {
			// The fault may have been undone by hand, and any other failure stops the lab.
			_, _ = server.undoFaults(ctx, fault.ID)
		})
	}
	return server.describeInjections(applied), nil
}

func (server *controller) undoFaults(ctx context.Context, id int) ([]control.ActiveFault, error) {
	server.mutex.Lock()
	defer server.mutex.Unlock()
	var undone, remaining []*injection
	for _, applied := range server.injections {
		if id != control.AllFaults && applied.fault.ID != id {
			remaining = append(remaining, applied)
		} else if err := server.lab.undoFault(ctx, applied); err != nil {
			server.lab.fail(err)
			return nil, err
		} else {
			undone = append(undone, applied)
			if server.isChecked {
				server.records = append(server.records, applied.record)
			}
		}
	}
	if id != control.AllFaults && len(undone) == 0 {
		return nil, fmt.Errorf("fault %d is not active; see 'evpn lab fault list'", id)
	}
	server.injections = remaining
	return server.describeInjections(undone...), nil
}

// restartNode is a kill that is undone at once, so the checker knows of it.
func (server *controller) restartNode(ctx context.Context, restart control.Restart) error {
	layout := server.lab.Topology
	id := layout.FindName(restart.Node)
	if id == topology.NoNode {
		return fmt.Errorf("the lab has no node %q", restart.Node)
	}
	source, err := layout.Scenario.ParseFault("restart", fmt.Appendf(nil, "action: kill\ntarget: {role: %s, index: %d}", layout.Nodes[id].Role, layout.Nodes[id].Index))
	if err != nil {
		return err
	}
	faults, err := server.injectFault(ctx, source)
	if err != nil {
		return err
	}
	server.mutex.Lock()
	server.lab.members[id].binaryPath = cmp.Or(restart.Binary, server.lab.members[id].binaryPath)
	server.mutex.Unlock()
	_, err = server.undoFaults(ctx, faults[0].ID)
	return err
}

// evacuateRacks moves VMs until the racks of applied are empty or applied is undone.
func (server *controller) evacuateRacks(ctx context.Context, applied *injection) {
	var interval time.Duration
	if rate := applied.fault.MovesPerSecond; rate > 0 {
		interval = time.Duration(float64(time.Second) / rate)
	}
	for next, due := 0, time.Now(); next >= 0 && sleep(ctx, time.Until(due)) == nil; due = due.Add(interval) {
		next = server.evacuateNextVM(ctx, applied, next)
	}
}

// evacuateNextVM moves the first VM from index first on that is in an evacuated rack, preferably
// within its site. It returns the index after that VM, or -1 when the evacuation is over.
func (server *controller) evacuateNextVM(ctx context.Context, applied *injection, first int) int {
	server.mutex.Lock()
	defer server.mutex.Unlock()
	layout := server.lab.Topology
	isEvacuated := func(rack fabric.RackID) bool { return slices.Contains(applied.fault.Racks, rack) }
	offset := slices.IndexFunc(server.locations[first:], isEvacuated)
	if offset < 0 || !slices.Contains(server.injections, applied) {
		return -1
	}
	id := topology.VMID(first + offset)
	destinations := slices.DeleteFunc(slices.Clone(layout.SiteRacks[layout.GetRack(server.locations[id]).Site]), isEvacuated)
	if len(destinations) == 0 {
		destinations = slices.DeleteFunc(slices.Concat(layout.SiteRacks...), isEvacuated)
	}
	err := errors.New("every rack is evacuated")
	if len(destinations) > 0 {
		err = server.moveLocked(ctx, id, destinations[server.random.IntN(len(destinations))])
	}
	if err != nil {
		server.lab.printProgress("evacuation stopped: %v", err)
		return -1
	}
	return int(id) + 1
}

func (server *controller) validateVM(id topology.VMID) error {
	if int(id) >= len(server.locations) {
		return fmt.Errorf("VM %d does not exist: expected 0 to %d", id, len(server.locations)-1)
	}
	return nil
}

func (server *controller) moveVM(ctx context.Context, id topology.VMID, rack int) (control.Move, error) {
	server.mutex.Lock()
	defer server.mutex.Unlock()
	if err := server.validateVM(id); err != nil {
		return control.Move{}, err
	}
	if rackCount := len(server.lab.Topology.Racks); rack < 0 || rack >= rackCount {
		return control.Move{}, fmt.Errorf("rack %d does not exist: expected 0 to %d", rack, rackCount-1)
	}
	move := control.Move{VM: id, VNI: server.lab.Topology.VMs[id].VNI, From: int(server.locations[id]) - 1, To: rack}
	return move, server.moveLocked(ctx, id, fabric.RackID(rack+1))
}

func (server *controller) moveLocked(ctx context.Context, id topology.VMID, to fabric.RackID) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	layout := server.lab.Topology
	for _, host := range slices.Compact([]topology.NodeID{layout.GetRack(server.locations[id]).Host, layout.GetRack(to).Host}) {
		if err := server.lab.members[host].client.MoveVM(ctx, id, to); err != nil {
			return err
		}
	}
	server.locations[id] = to
	return nil
}

// preparePing returns the two VMs of ping and their racks.
func (server *controller) preparePing(ping control.PingRequest) (control.PingResult, error) {
	server.mutex.Lock()
	defer server.mutex.Unlock()
	if err := server.validateVM(ping.Source); err != nil {
		return control.PingResult{}, err
	}
	layout, sourceRack := server.lab.Topology, server.locations[ping.Source]
	if ping.Destination == nil {
		segment := layout.GetSegment(layout.VMs[ping.Source].VNI)
		offset := slices.IndexFunc(server.locations[segment.FirstVM:][:segment.VMCount], func(rack fabric.RackID) bool { return rack != sourceRack })
		if offset < 0 {
			return control.PingResult{}, fmt.Errorf("the tenant segment of VM %d has no VM in another rack; name a destination", ping.Source)
		}
		ping.Destination = new(segment.FirstVM + topology.VMID(offset))
	}
	if err := server.validateVM(*ping.Destination); err != nil {
		return control.PingResult{}, err
	}
	return control.PingResult{
		Source: ping.Source, SourceVNI: layout.VMs[ping.Source].VNI, SourceRack: int(sourceRack) - 1,
		Destination: *ping.Destination, DestinationVNI: layout.VMs[*ping.Destination].VNI, DestinationRack: int(server.locations[*ping.Destination]) - 1,
	}, nil
}

func (server *controller) pingVM(ctx context.Context, ping control.PingRequest) (control.PingResult, error) {
	result, err := server.preparePing(ping)
	if err != nil {
		return result, err
	}
	ctx, cancel := context.WithTimeout(ctx, ping.Timeout+requestTimeout)
	defer cancel()
	layout := server.lab.Topology
	reply, err := server.lab.members[layout.Racks[result.SourceRack].Host].client.Ping(ctx, result.Source, result.Destination, ping.Timeout)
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
