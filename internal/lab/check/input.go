// Package check decides whether a recorded run kept the promises. It works from the lab's ground
// truth and the history logs, and shares no protocol logic with the nodes. docs/checker.md lists
// its rules.
package check

import (
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/lab/history"
	"bilvane.example/evpn/internal/lab/plan"
)

// Input is one recorded run.
type Input struct {
	Oracle *Oracle
	Run    *history.Run
	// Logs holds every incarnation of every process, in any order.
	Logs []history.Log
	// Missing is empty unless a machine was lost.
	Missing Missing
}

// Oracle is the fabric as the lab built it, and where its VMs really were.
type Oracle struct {
	Switches   []Node
	Reflectors []Node
	Racks      []Rack
	// VMs has one entry per address, including those that are created during the load. Their MACs are consecutive.
	VMs []VM
	// Networks has, for each tenant segment of a network, all of its subnets.
	Networks map[fabric.VNI][]fabric.VNI
	// Events is in order of time.
	Events []Event
	// BurstVNIs holds the tenant segment of each burst of creations.
	BurstVNIs []fabric.VNI
	// Tenures has the owners of each reused IP, in order of time.
	Tenures map[fabric.IPv4][]plan.Tenure
	// MoveFlows and RestartFlows hold the IDs of the flows that only measure a figure. A restart flow hashes to a restarted switch.
	MoveFlows    map[uint32]bool
	RestartFlows map[uint32]fabric.RouterID
	// HasScaledTimers means that the nodes ran with arbitrary internal timers and bounds during the load.
	HasScaledTimers bool
	IsImportAll     bool
	// OnDemandThreshold is the size above which a tenant segment is imported on demand, or zero.
	OnDemandThreshold  int
	AddressTimeout     time.Duration
	TombstoneRetention time.Duration
	RecoveryTimeout    time.Duration
	// SiteRTT is the round trip between two sites. RegionRTT replaces it between two regions, if it is longer.
	SiteRTT, RegionRTT time.Duration
}

func (oracle *Oracle) getLongestRTT() time.Duration { return max(oracle.SiteRTT, oracle.RegionRTT) }

// getDelay returns the one-way delay between a and b without faults.
func (oracle *Oracle) getDelay(a, b *Node) time.Duration {
	switch {
	case a.Site == b.Site:
		return 0
	case a.Region == b.Region:
		return oracle.SiteRTT / 2
	}
	return oracle.getLongestRTT() / 2
}

// Node is a switch or a reflector.
type Node struct {
	ID   fabric.RouterID
	Name string
	Site fabric.SiteID
	// Reflectors lists the configured sessions of a switch. Reflectors form a full mesh.
	Reflectors []fabric.RouterID
	Region     int
}

// Rack is one Ethernet segment.
type Rack struct {
	ID       fabric.RackID
	Switches []fabric.RouterID
}

// VM is one address.
type VM struct {
	Key fabric.Key
	// Rack is the location before the load, or fabric.NoRack for a VM that an Event creates.
	Rack      fabric.RackID
	IsManaged bool
}

// Event is the move, creation or deletion of a VM.
type Event struct {
	// At is the scheduled time, counted from Run.LoadStart.
	At time.Duration
	// VM is an index into Oracle.VMs.
	VM int
	// Rack is the new location, or fabric.NoRack for a deletion.
	Rack fabric.RackID
	// IsPrepared marks a move that should lose no unicast packet.
	IsPrepared bool
}
