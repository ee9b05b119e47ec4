package check

import (
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/lab/history"
)

// This file holds the steps that the cases of several files share.

func (s *script) partition(start, end milliseconds, plane string, targets, from []fabric.RouterID) {
	s.addFault(start, end, history.Fault{Action: history.ActionPartition, Plane: plane, Nodes: targets, From: from})
}

func (s *script) advertise(at milliseconds, target fabric.RouterID, vm int, rack fabric.RackID, isWithdrawal bool) {
	s.addStep(at, list(target), func(n *fakeNode, now fabric.Instant) {
		route := s.newRoute(at, vm, rack, isWithdrawal)
		n.ObserveAdvertisement(now, route)
		s.lastRoutes[location{route.Key, route.Location()}] = sentRoute{route, target}
	})
}

// newRoute returns a record whose version is that of the VM's last location epoch in rack by at.
func (s *script) newRoute(at milliseconds, vm int, rack fabric.RackID, isWithdrawal bool) *fabric.Address {
	route := &fabric.Address{Key: s.oracle.VMs[vm].Key, Rack: rack, WithdrawnAt: choose[uint32](isWithdrawal, 1, 0)}
	for _, event := range s.oracle.Events {
		if event.VM == vm && event.Rack == rack && event.At <= at.toDuration() {
			route.Sequence = max(route.Sequence, fabric.Sequence(event.At))
		}
	}
	return route
}

// detectIsolation makes target declare its sessions to the given reflectors down.
func (s *script) detectIsolation(at milliseconds, target fabric.RouterID, peers []fabric.RouterID) {
	for _, peer := range peers {
		s.addStep(at, list(target), func(n *fakeNode, now fabric.Instant) {
			n.ObserveDetection(now, node.Detection{Kind: node.SessionFailure, Peer: peer})
		})
	}
}

// restartWithOldDisk is restart for a reflector, whose table then has the initial locations.
func (s *script) restartWithOldDisk(at milliseconds, target fabric.RouterID) {
	s.restart(at, target, nil)
	s.run.Faults[len(s.run.Faults)-1].Disk = "old"
	for vm, source := range s.oracle.VMs {
		s.loadAddress(at+200, target, vm, source.Rack)
	}
}

// loadAddress logs that target has read a location from its disk.
func (s *script) loadAddress(at milliseconds, target fabric.RouterID, vm int, rack fabric.RackID) {
	s.addStep(at, list(target), func(n *fakeNode, now fabric.Instant) {
		n.Append(&history.Record{Time: now, Kind: history.KindLoad, Key: s.oracle.VMs[vm].Key, Rack: rack})
	})
}

// acceptRoute logs that target has accepted route from sender.
func (s *script) acceptRoute(at milliseconds, target, sender fabric.RouterID, route *fabric.Address, source node.RecordSource) {
	s.addStep(at, list(target), func(n *fakeNode, now fabric.Instant) { n.ObserveAcceptance(now, route, sender, source) })
}

// recoverSlowly is restart, with a process that serves only from servingAt.
func (s *script) recoverSlowly(at, servingAt milliseconds, target fabric.RouterID) {
	s.restart(at, target, nil)
	s.steps[len(s.steps)-1].at = servingAt
}

// restartWithLoss is restart with the given disk, and a table that lacks vmInRack2.
func (s *script) restartWithLoss(at milliseconds, target fabric.RouterID, disk string) {
	s.restart(at, target, map[int]fabric.RackID{vmInRack2: fabric.NoRack})
	s.run.Faults[len(s.run.Faults)-1].Disk = disk
}

func (s *script) acknowledge(at milliseconds, target fabric.RouterID, vm int, rack fabric.RackID) {
	s.addStep(at, list(target), func(n *fakeNode, now fabric.Instant) { n.ObserveAcknowledgement(now, s.oracle.VMs[vm].Key, rack) })
}

// withdrawInterimLocationEpoch moves managedVM to rack 2 at 1.1 s and back at 1.2 s, while the switches of rack 1 are cut off.
// senders withdraw it from rack 2 at withdrawnAt, and every holder removes it until the return is advertised.
func (s *script) withdrawInterimLocationEpoch(withdrawnAt milliseconds, senders ...fabric.RouterID) {
	s.oracle.AddressTimeout = 2 * time.Second
	s.isolate(1000, 4000, switch1, switch2)
	s.moveVM(1100, managedVM, 2)
	s.moveVM(1200, managedVM, 1)
	for _, sender := range senders {
		s.advertise(withdrawnAt, sender, managedVM, 2, true)
	}
	s.setAddress(4010, holders, managedVM, fabric.NoRack)
	s.setAddress(4100, holders, managedVM, 1)
}

// dropPacket makes target drop a packet from rack 1 to rack 2 at 2 s.
func (s *script) dropPacket(target fabric.RouterID, reason node.DropReason) {
	frame := s.send(2000, 2)
	s.addStep(2001, list(target), func(n *fakeNode, now fabric.Instant) { n.ObserveDrop(now, frame, reason) })
}

func (s *script) setServing(at milliseconds, target fabric.RouterID, isServing bool) {
	s.addStep(at, list(target), func(n *fakeNode, now fabric.Instant) { n.ObserveServing(now, isServing) })
}
