// Package faults holds a lab's fault hooks. An Emulator decorates a node's Machine and Network
// with the delay between sites and the active faults. It performs no I/O, so daemons and the
// simulator share it. A Publisher and its Subscribers carry the faults between processes.
package faults

import (
	"slices"
	"time"

	"bilvane.example/evpn/api/fabric"
)

// Kind is the action of a Fault.
type Kind string

// The kinds of fault. Each comment names the fields of Fault that the kind reads.
const (
	LinkDown      Kind = "link_down"      // Links
	LinkBlackhole Kind = "link_blackhole" // Links, Direction
	Partition     Kind = "partition"      // Nodes, From, Plane, IsOneWay
	Impair        Kind = "impair"         // Nodes, Racks, Links, Impairment
	ClockSkew     Kind = "clock_skew"     // Nodes, Offset
	Drain         Kind = "drain"          // Nodes
	SlowDisk      Kind = "slow_disk"      // Nodes, Delay
	FullDisk      Kind = "full_disk"      // Nodes
)

// Direction selects the frames that a LinkBlackhole drops. The zero value means BothDirections.
type Direction string

// The directions of a link.
const (
	BothDirections Direction = "both"
	ToRack         Direction = "to_rack"
	ToSwitch       Direction = "to_switch"
)

// Plane selects the paths that a Partition cuts. The zero value means AllPlanes.
type Plane string

// The planes of a partition.
const (
	AllPlanes    Plane = "all"
	ControlPlane Plane = "control" // to and between reflectors
	DataPlane    Plane = "data"    // between switches
)

// Link is the cable between a rack and one of its switches.
type Link struct {
	Rack   fabric.RackID   `json:"rack"`
	Switch fabric.RouterID `json:"switch"`
}

// Impairment degrades what a node sends.
type Impairment struct {
	Delay time.Duration `json:"delay,omitempty"`
	// Jitter is the maximum of a uniformly distributed extra delay.
	Jitter time.Duration `json:"jitter,omitempty"`
	// Loss is the share of datagrams dropped, and of stream segments retransmitted.
	Loss float64 `json:"loss,omitempty"`
	// Reorder is the share of datagrams delayed by a further reorderDelay.
	Reorder float64 `json:"reorder,omitempty"`
}

// FaultID identifies an active fault.
type FaultID uint64

// Fault is one active fault with resolved targets. Overlapping faults all apply.
type Fault struct {
	// ID is assigned by Add.
	ID   FaultID `json:"id"`
	Kind Kind    `json:"kind"`
	// Nodes lists the target switches and reflectors.
	Nodes []fabric.RouterID `json:"nodes,omitempty"`
	Racks []fabric.RackID   `json:"racks,omitempty"`
	Links []Link            `json:"links,omitempty"`
	// From is the far side of a Partition. Empty means every switch and reflector not in Nodes.
	From      []fabric.RouterID `json:"from,omitempty"`
	Direction Direction         `json:"direction,omitempty"`
	Plane     Plane             `json:"plane,omitempty"`
	// IsOneWay limits a Partition to what Nodes send to From.
	IsOneWay bool `json:"one_way,omitempty"`
	Impairment
	Offset time.Duration `json:"offset,omitempty"`
}

// Source supplies the active faults to an Emulator.
type Source interface {
	// GetGeneration returns a counter that rises with every change. It is called for each packet.
	GetGeneration() uint64
	// GetFaults returns faults at least as recent as the last generation returned.
	GetFaults() ([]Fault, error)
}

// FaultList is a Source in memory. It is not safe for concurrent use.
type FaultList struct {
	Generation uint64
	Faults     []Fault
}

// Add activates fault.
func (list *FaultList) Add(fault Fault) FaultID {
	list.Generation++
	fault.ID = FaultID(list.Generation)
	list.Faults = append(list.Faults, fault)
	return fault.ID
}

// Remove undoes the fault id and returns it. It reports false if id is not active.
func (list *FaultList) Remove(id FaultID) (Fault, bool) {
	index := slices.IndexFunc(list.Faults, func(fault Fault) bool { return fault.ID == id })
	if index < 0 {
		return Fault{}, false
	}
	fault := list.Faults[index]
	list.Generation++
	list.Faults = slices.Delete(list.Faults, index, index+1)
	return fault, true
}

// GetGeneration implements Source.
func (list *FaultList) GetGeneration() uint64 { return list.Generation }

// GetFaults implements Source.
func (list *FaultList) GetFaults() ([]Fault, error) { return list.Faults, nil }
