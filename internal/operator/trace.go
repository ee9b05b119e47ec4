package operator

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
	"bilvane.example/evpn/internal/packet"
)

// maxHops is one more than the longest path: ingress, egress and one redirection.
const maxHops = 4

// Flow is the UDP datagram to trace.
type Flow struct {
	// Source and Destination are MAC or IPv4 addresses. An empty Destination is a broadcast.
	Source, Destination         string
	VNI                         fabric.VNI
	SourcePort, DestinationPort uint16
	// Ingress overrides the link that the source rack selects.
	Ingress *Node
}

// Hop is the decision of one switch.
type Hop struct {
	// Depth is 1 at the ingress.
	Depth  int    `json:"depth"`
	Switch string `json:"switch"`
	node.TraceStep
	Error string `json:"error,omitempty"`
}

// Trace is the path of a Flow.
type Trace struct {
	Source      fabric.Address `json:"source"`
	Destination fabric.MAC     `json:"destination"`
	Hops        []Hop          `json:"hops"`
	// DeliveryCount counts the racks that get the frame. IsComplete means that no copy is lost.
	DeliveryCount int  `json:"deliveries"`
	IsComplete    bool `json:"complete"`
}

// TraceFlow passes flow through the forwarding code of each switch on its path. It sends no frame.
func (f *Fabric) TraceFlow(ctx context.Context, flow Flow) (*Trace, error) {
	source, err := f.SelectSource(ctx)
	if err != nil {
		return nil, err
	}
	origin, err := f.findLiveRecord(ctx, source, flow.Source, flow.VNI)
	if err != nil {
		return nil, err
	}
	udp := packet.UDP{
		SourceMAC: origin.MAC, SourceIP: origin.IP, DestinationMAC: fabric.BroadcastMAC,
		SourcePort: flow.SourcePort, DestinationPort: flow.DestinationPort,
	}
	if flow.Destination != "" {
		// An unknown MAC is traced, to show the drop. An unknown IP has no frame.
		target, err := f.findLiveRecord(ctx, source, flow.Destination, origin.VNI)
		filter, _ := ParseAddress(flow.Destination, origin.VNI)
		if udp.DestinationMAC, udp.DestinationIP = cmp.Or(target.MAC, filter.MAC), target.IP; udp.DestinationMAC == 0 {
			return nil, fmt.Errorf("tenant segment %d: %w", origin.VNI, err)
		}
	}
	datagram := packet.Append(nil, &packet.Packet{Kind: packet.KindLinkFrame, Rack: origin.Rack, VNI: origin.VNI, Frame: packet.AppendUDP(nil, &udp)})
	trace := &Trace{Source: origin, Destination: udp.DestinationMAC, IsComplete: true}
	ingress, err := f.selectIngress(ctx, source, &flow, origin, datagram)
	if err != nil {
		return nil, err
	}
	if ingress == 0 {
		trace.IsComplete = false
		return trace, nil
	}
	copies := []node.TracedCopy{{To: ingress, Datagram: datagram}}
	for depth := 1; len(copies) > 0 && depth <= maxHops; depth++ {
		hops := f.traceCopies(ctx, copies, depth)
		trace.Hops, copies = append(trace.Hops, hops...), nil
		for _, hop := range hops {
			copies = append(copies, hop.Tunneled...)
			trace.DeliveryCount += len(hop.Delivered)
			trace.IsComplete = trace.IsComplete && hop.Error == "" && len(hop.Drops) == 0 && !hop.IsHeld
		}
	}
	trace.IsComplete = trace.IsComplete && len(copies) == 0
	return trace, nil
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

// selectIngress returns zero if the rack has no link. Without the rack's process it takes the best attachment.
func (f *Fabric) selectIngress(ctx context.Context, source *Node, flow *Flow, origin fabric.Address, datagram []byte) (fabric.RouterID, error) {
	if flow.Ingress != nil {
		return flow.Ingress.RouterID, nil
	}
	answers, _ := AskNodes(ctx, f, f.ListNodes(admin.RoleRack), admin.SelectIngress.Bind(admin.TraceRequest{Datagram: datagram}))
	for _, answer := range answers {
		if answer.Result != 0 {
			return answer.Result, nil
		}
	}
	info, err := AskNode(ctx, f, source, admin.GetAddress.Bind(origin.Key))
	if info == nil {
		return 0, err
	}
	for _, state := range []fabric.LinkState{fabric.LinkUp, fabric.LinkStandby} {
		for _, member := range info.Members {
			if member.State == state.String() && member.IsReachable {
				return member.Switch, nil
			}
		}
	}
	return 0, nil
}

func (f *Fabric) traceCopies(ctx context.Context, copies []node.TracedCopy, depth int) []Hop {
	hops := make([]Hop, len(copies))
	var group errgroup.Group
	group.SetLimit(maxConcurrentQueries)
	for index, traced := range copies {
		group.Go(func() error {
			hop := &hops[index]
			hop.Depth, hop.Switch = depth, f.GetName(traced.To)
			err := fmt.Errorf("no admin socket of switch %v was given", traced.To)
			if target := f.FindRouter(traced.To); target != nil {
				hop.TraceStep, err = AskNode(ctx, f, target, admin.TracePacket.Bind(admin.TraceRequest{Datagram: traced.Datagram}))
			}
			if err != nil {
				hop.Error = err.Error()
			}
			return nil
		})
	}
	_ = group.Wait() // Each error is in its hop.
	return hops
}
