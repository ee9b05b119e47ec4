package operator

import (
	"context"
	"fmt"
	"slices"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/client"
	"bilvane.example/evpn/internal/codec/packet"
)

// maxHops is one more than the longest path: ingress, egress and one redirection.
const maxHops = 4

// maxHeldTime exceeds the 500 ms for which a switch holds a packet that has no path.
const maxHeldTime = 700 * time.Millisecond

// Flow is the UDP datagram to trace.
type Flow struct {
	// Source and Destination are MAC or IP addresses. An empty Destination is a broadcast.
	Source, Destination         string
	VNI                         fabric.VNI
	SourcePort, DestinationPort uint16
	// Ingress overrides the link that the source rack selects.
	Ingress *Node
	// Size is that of the IP packets with which the underlay is probed, or zero for none.
	Size int
}

// Hop is the decision of one switch.
type Hop struct {
	// Depth is 1 at the ingress.
	Depth  int    `json:"depth"`
	Switch string `json:"switch"`
	api.TraceStep
	Error string `json:"error,omitempty"`
}

// Trace is the path of a Flow.
type Trace struct {
	Source      fabric.Address `json:"source"`
	Destination fabric.MAC     `json:"destination"`
	// Routing is nil unless Destination is the gateway.
	Routing *Routing `json:"routing,omitempty"`
	// IsFromThirdParty means that the hops begin with the arrival of the source's VXLAN.
	IsFromThirdParty bool `json:"from_third_party,omitempty"`
	// IngressError names the rack processes that did not answer, if the ingress was taken from the attachments instead.
	IngressError string `json:"ingress_error,omitempty"`
	// IsWithinRack means that the source's rack switches the frame itself, so there are no hops.
	IsWithinRack bool  `json:"within_rack,omitempty"`
	Hops         []Hop `json:"hops"`
	// Ports holds the source and the destination of a unicast, if they pass no frames or could not be checked.
	Ports []TracedPort `json:"ports,omitempty"`
	// SizeChecks has each link and tunnel of Hops, if the Flow has a Size.
	SizeChecks []SizeCheck `json:"size_checks,omitempty"`
	// DeliveryCount counts the racks and third-party switches that get the frame. IsComplete means that no copy is lost.
	DeliveryCount int  `json:"deliveries"`
	IsComplete    bool `json:"complete"`
}

// TraceFlow passes flow through the forwarding code of each switch on its path. It sends only probes, and no frame of flow.
func (f *Fabric) TraceFlow(ctx context.Context, flow Flow) (*Trace, error) {
	source, err := f.SelectSource(ctx)
	if err != nil {
		return nil, err
	}
	origin, err := f.findLiveRecord(ctx, source, flow.Source, flow.VNI)
	if err != nil {
		return nil, err
	}
	routing, err := f.findRouting(ctx, source, &flow, origin)
	if err != nil {
		return nil, err
	}
	t := &tracer{nodes: f}
	frame, err := t.buildFrame(ctx, source, &flow, origin, routing != nil)
	if err != nil {
		return nil, err
	}
	datagram := packet.Append(nil, &packet.Packet{Kind: packet.KindLinkFrame, Rack: origin.Rack, VNI: origin.VNI, Frame: frame})
	trace := &Trace{Source: origin, Destination: packet.GetDestination(frame), Routing: routing, IsComplete: true}
	destination := fabric.Key{VNI: origin.VNI, MAC: trace.Destination}
	var reachedRacks []fabric.RackID
	if flow.Ingress == nil {
		t.tracePort(ctx, trace, origin.Rack, origin.Key, fabric.IP{})
		if trace.IsWithinRack, err = t.isInRack(ctx, source, destination, origin.Rack); err != nil {
			return nil, err
		}
	}
	if trace.IsWithinRack {
		reachedRacks, trace.DeliveryCount = append(reachedRacks, origin.Rack), 1
	} else {
		ingresses, err := t.selectIngresses(ctx, source, &flow, trace, datagram)
		if err != nil {
			return nil, err
		}
		reachedRacks = t.traceSwitches(ctx, trace, ingresses, datagram)
	}
	receiver, _ := ParseAddress(flow.Destination, origin.VNI)
	if len(reachedRacks) > 0 && routing != nil {
		destination = trace.Hops[slices.IndexFunc(trace.Hops, func(hop Hop) bool { return len(hop.Delivered) > 0 })].Receiver
		if routing.selectReceiver(destination) {
			// A guest need not answer for an IP of its prefix.
			receiver.IP = fabric.IP{}
		}
	}
	if len(reachedRacks) > 0 && destination.MAC != 0 && !destination.MAC.IsMulticast() && destination != origin.Key {
		t.tracePort(ctx, trace, reachedRacks[0], destination, receiver.IP)
	}
	if flow.Size > 0 {
		t.traceSizes(ctx, trace, flow.Size)
	}
	return trace, nil
}

// tracer follows one packet through the nodes of a fabric.
type tracer struct {
	nodes *Fabric
}

// isInRack reports whether source has the address key in rack.
func (t *tracer) isInRack(ctx context.Context, source *Node, key fabric.Key, rack fabric.RackID) (bool, error) {
	if key.MAC.IsMulticast() {
		return false, nil
	}
	info, err := AskNode(ctx, t.nodes, source, client.Bind(api.GetAddress, key))
	return info != nil && info.Location() == rack, err
}

// traceSwitches adds the hops of datagram from ingresses on to trace, and returns the fabric's racks that get it.
func (t *tracer) traceSwitches(ctx context.Context, trace *Trace, ingresses []fabric.RouterID, datagram []byte) (reachedRacks []fabric.RackID) {
	var copies []api.TracedCopy
	for _, ingress := range ingresses {
		copies = append(copies, api.TracedCopy{To: ingress, Datagram: datagram})
	}
	for depth := 1; len(copies) > 0 && depth <= maxHops; depth++ {
		hops := t.traceCopies(ctx, copies, depth)
		trace.Hops, copies = append(trace.Hops, hops...), nil
		for _, hop := range hops {
			for _, traced := range hop.Tunneled {
				if traced.IsVXLAN {
					trace.DeliveryCount++
				} else {
					copies = append(copies, traced)
				}
			}
			trace.DeliveryCount += len(hop.Delivered)
			reachedRacks = append(reachedRacks, hop.Delivered...)
			trace.IsComplete = trace.IsComplete && hop.Error == "" && len(hop.Drops) == 0 && !hop.IsHeld
		}
	}
	trace.IsComplete = trace.IsComplete && len(ingresses) > 0 && len(copies) == 0
	return reachedRacks
}

func (f *Fabric) findLiveRecord(ctx context.Context, source *Node, text string, vni fabric.VNI) (fabric.Address, error) {
	records, err := f.findRecords(ctx, source, text, vni)
	records = slices.DeleteFunc(records, func(record fabric.Address) bool { return record.IsWithdrawn() })
	switch {
	case err != nil:
		return fabric.Address{}, err
	case len(records) == 0:
		return fabric.Address{}, fmt.Errorf("address %q %w: it is withdrawn", text, ErrNotFound)
	case len(records) > 1:
		return fabric.Address{}, fmt.Errorf("address %q matches %d records: give its MAC and --vni", text, len(records))
	}
	return records[0], nil
}

// selectIngresses returns the switches that get the frame from its source. Without the process of the
// source's rack it takes the best attachment.
func (t *tracer) selectIngresses(ctx context.Context, source *Node, flow *Flow, trace *Trace, datagram []byte) ([]fabric.RouterID, error) {
	origin, err := AskNode(ctx, t.nodes, source, client.Bind(api.GetAddress, trace.Source.Key))
	if origin == nil {
		return nil, err
	}
	switch trace.IsFromThirdParty = isThirdParty(origin.Members); {
	case flow.Ingress != nil:
		return []fabric.RouterID{flow.Ingress.RouterID}, nil
	case trace.IsFromThirdParty:
		return t.listVXLANReceivers(ctx, source, fabric.Key{VNI: origin.VNI, MAC: trace.Destination})
	}
	answers := askRack(ctx, t.nodes, origin.Rack, client.Bind(api.SelectIngress, api.TraceRequest{Datagram: datagram}))
	for _, answer := range answers {
		if answer.Result != 0 {
			return []fabric.RouterID{answer.Result}, nil
		}
	}
	if err := DescribeUnanswered(answers); err != nil {
		trace.IngressError = err.Error()
	}
	usable := listUsableSwitches(origin.Members)
	return usable[:min(len(usable), 1)], nil
}

func isThirdParty(members []api.MemberInfo) bool { return len(members) > 0 && members[0].IsThirdParty }

// listUsableSwitches returns the fabric's reachable switches whose link is up, then those on standby.
func listUsableSwitches(members []api.MemberInfo) (switches []fabric.RouterID) {
	for _, state := range []fabric.LinkState{fabric.LinkUp, fabric.LinkStandby} {
		for _, member := range members {
			if member.State == state.String() && member.IsReachable && !member.IsThirdParty {
				switches = append(switches, member.Switch)
			}
		}
	}
	return switches
}

// listVXLANReceivers returns the switches that a third-party switch sends a frame for destination to: one
// of the destination's rack, or for a broadcast, each one with a type 3 route.
func (t *tracer) listVXLANReceivers(ctx context.Context, source *Node, destination fabric.Key) (switches []fabric.RouterID, err error) {
	f := t.nodes
	if !destination.MAC.IsMulticast() {
		target, err := AskNode(ctx, f, source, client.Bind(api.GetAddress, destination))
		if target != nil && !target.IsWithdrawn() {
			switches = listUsableSwitches(target.Members)
		}
		return switches[:min(len(switches), 1)], err
	}
	summaries, err := AskNode(ctx, f, source, client.Bind(api.ListTenantSegments, api.TenantSegmentFilter{VNI: destination.VNI}))
	if len(summaries) == 0 {
		return nil, err
	}
	racks, err := AskNode(ctx, f, source, client.ListRacks(summaries[0].Racks...))
	for _, rack := range racks {
		switches = append(switches, listUsableSwitches(rack.Members)...)
	}
	slices.Sort(switches)
	return slices.Compact(switches), err
}

// bindHop returns a query that repeats the trace while the switch would hold the packet, and so returns
// the result of its search for a path.
func bindHop(datagram []byte) Query[api.TraceStep] {
	return func(client *client.Client, ctx context.Context) (api.TraceStep, error) {
		for deadline := time.Now().Add(maxHeldTime); ; {
			step, err := api.TracePacket.Call(ctx, client, api.TraceRequest{Datagram: datagram})
			// A straggler's context may end before the deadline, and the packet is then still held.
			if err != nil || !step.IsHeld || time.Now().After(deadline) || sleepFor(ctx, pollInterval/2) != nil {
				return step, err
			}
		}
	}
}

func (t *tracer) traceCopies(ctx context.Context, copies []api.TracedCopy, depth int) []Hop {
	f := t.nodes
	hops := make([]Hop, len(copies))
	var targets []*Node
	var copyIndexes []int
	for index, traced := range copies {
		hops[index] = Hop{Depth: depth, Switch: f.GetName(traced.To)}
		if target := f.FindRouter(traced.To); target != nil {
			targets, copyIndexes = append(targets, target), append(copyIndexes, index)
		} else {
			hops[index].Error = fmt.Sprintf("switch %v is not among the nodes of --admin or --inventory", traced.To)
		}
	}
	answers, _ := askEach(ctx, f, targets, func(index int) Query[api.TraceStep] { return bindHop(copies[copyIndexes[index]].Datagram) })
	for index, answer := range answers {
		hops[copyIndexes[index]].TraceStep, hops[copyIndexes[index]].Error = answer.Result, answer.Error
	}
	return hops
}
