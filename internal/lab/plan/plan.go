// Package plan derives everything that happens during a lab's load from the scenario's seed: VM
// events, traffic, faults and probe flows. It performs no I/O, and every time in it is an offset
// from the start of the load. The plan is the ground truth of where each VM is.
package plan

import (
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/lab/scenario"
	"bilvane.example/evpn/internal/lab/topology"
)

// Plan is the schedule of one run. It is immutable after Build.
type Plan struct {
	Topology *topology.Topology
	// CreatedVMs[i] has the ID len(Topology.VMs)+i. Its Rack is NoRack: an Event creates it.
	CreatedVMs []topology.VM
	// Events is in strictly ascending order of At.
	Events []Event
	// Faults is in ascending order of Start. Faults[i].ID is i.
	Faults []Fault
	// Steps holds the injection and the undo of each fault, in the order of execution.
	Steps []Step
	// SkippedFaults describes each repetition of a fault that is not in Faults, with the reason.
	SkippedFaults []string
	// Flows is in ascending order of Start. Flows[i].ID is i+1.
	Flows []Flow
	// MoveFlows and RestartFlows only measure a figure: no deadline applies to their gaps. Their IDs follow those of Flows.
	MoveFlows    []Flow
	RestartFlows []RestartFlow
	// IPQueries ask for the owners of ReusedIPs, in ascending order of At.
	ReusedIPs []*ReusedIP
	IPQueries []IPQuery
	// LoadEnd is the end of VM events and background traffic.
	LoadEnd time.Duration
	// SettledAt is when the fabric must have converged: 5 s after LoadEnd and the last undo, and
	// 10 s after the last restart.
	SettledAt time.Duration
	// End is when the final checkpoint is taken. The final flows run between SettledAt and End.
	End time.Duration

	traffic    trafficModel
	reusedByVM map[topology.VMID]*ReusedIP
}

// Event creates (From is NoRack), deletes (To is NoRack) or moves a VM. From never equals To.
// A deleted VM may be created again later.
type Event struct {
	At       time.Duration
	VM       topology.VMID
	From, To fabric.RackID
	// IsPrepared marks a move that both racks know of in advance.
	IsPrepared bool
}

// IsMove reports whether the VM exists both before and after event.
func (event Event) IsMove() bool { return event.From != fabric.NoRack && event.To != fabric.NoRack }

// Fault is one repetition of a scenario's fault, with its targets resolved.
type Fault struct {
	ID int `json:"id"`
	// Fault holds the action and its extra keys, with defaults applied.
	scenario.Fault
	// Start and End are the times of the injection and the undo. Without For, End is LoadEnd.
	Start time.Duration `json:"start"`
	End   time.Duration `json:"end"`
	// Nodes is set for every action on switches or reflectors. A node that is killed at Start is
	// left out.
	Nodes []topology.NodeID `json:"nodes,omitempty"`
	// FromNodes is the other side of a partition. It is disjoint from Nodes, or a subset of them.
	FromNodes []topology.NodeID `json:"from_nodes,omitempty"`
	// Links is set for link_down and link_blackhole, whatever the role, and for impair of links
	// (both directions) or of racks (only what the rack sends).
	Links []topology.Link `json:"links,omitempty"`
	// Racks is set for every target with the role rack.
	Racks []fabric.RackID `json:"racks,omitempty"`
}

// Step injects or undoes one fault. At equal times, undos come first.
type Step struct {
	At     time.Duration
	Fault  int
	IsUndo bool
}

// FlowID identifies a probe flow.
type FlowID uint32

const (
	// BackgroundFlow is the FlowID of all background traffic.
	BackgroundFlow FlowID = 0
	// NoFault is the Fault of the final flows, which sample broadcast delivery after SettledAt.
	NoFault = -1
)

// Flow is a probe flow: one packet at Start + n*Interval, for each n that is before End.
// Its VMs are in their initial racks from the start of the load until at least 1 s after End.
type Flow struct {
	ID FlowID
	// Fault is the ID of the fault that the flow measures, or NoFault.
	Fault       int
	IsBroadcast bool
	VNI         fabric.VNI
	// For a broadcast, Destination is a VM in the affected rack that the flow is meant to reach.
	Source, Destination         topology.VMID
	SourceRack, DestinationRack fabric.RackID
	// SourcePort is the UDP source port, which distinguishes flows between the same two VMs.
	SourcePort           uint16
	Start, End, Interval time.Duration
}

// DestinationPort is the UDP destination port of every Packet (discard, RFC 863).
const DestinationPort = 9

// Packet is one packet that a VM sends.
type Packet struct {
	At   time.Duration
	Flow FlowID
	// Sequence counts the packets of Flow from 0, so (Flow, Sequence) is unique in a run.
	Sequence    uint32
	IsBroadcast bool
	// IsProbe means that Flow is in Plan.Flows.
	IsProbe bool
	// IsCrossNetwork marks a packet to the gateway for a Destination in another network.
	IsCrossNetwork bool
	// VNI is that of Source.
	VNI fabric.VNI
	// Source and Destination are never deleted before the packet. Those of background traffic move,
	// and may share a rack. Destination is meaningless in a background broadcast.
	Source, Destination topology.VMID
	SourcePort          uint16
}

// CountVMs returns the number of initial and created VMs.
func (plan *Plan) CountVMs() int { return len(plan.Topology.VMs) + len(plan.CreatedVMs) }

// GetVM returns the initial or created VM with an id below CountVMs.
func (plan *Plan) GetVM(id topology.VMID) topology.VM {
	if int(id) < len(plan.Topology.VMs) {
		return plan.Topology.VMs[id]
	}
	return plan.CreatedVMs[int(id)-len(plan.Topology.VMs)]
}

// GetKey returns the address of the VM with an id below CountVMs.
func (plan *Plan) GetKey(id topology.VMID) fabric.Key {
	return fabric.Key{VNI: plan.GetVM(id).VNI, MAC: id.MAC()}
}
