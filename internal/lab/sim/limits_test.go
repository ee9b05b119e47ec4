package sim

import (
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/core/testtier"
	"bilvane.example/evpn/internal/edge"
	"bilvane.example/evpn/internal/lab/faults"
	"bilvane.example/evpn/internal/lab/topology"
	"bilvane.example/evpn/internal/reflector"
)

const (
	excessVNI, otherVNI fabric.VNI = 77, 78
	addressLimit                   = 200
)

// waitUnderLoad is waitUntil with a call of addLoad in every scriptPollInterval.
func (s *script) waitUnderLoad(addLoad func(), timeout time.Duration, description string, isDone func() bool) {
	s.tb.Helper()
	s.waitUntil(timeout, description, func() bool {
		addLoad()
		return isDone()
	})
}

// checkDeadlines boots, moves and deletes VMs of otherVNI in two racks, and fails one link of each. switches must follow in time.
func (s *script) checkDeadlines(addLoad func(), racks [2]fabric.RackID, switches []topology.Node, isManaged bool) {
	s.tb.Helper()
	for round := range 6 {
		vm, from, to := newVM(otherVNI, 5000+round, isManaged), racks[round%2], racks[1-round%2]
		waitForRack := func(expected fabric.RackID) {
			s.tb.Helper()
			s.waitUnderLoad(addLoad, moveDeadline, "each switch has the VM's location", func() bool {
				return !slices.ContainsFunc(switches, func(target topology.Node) bool {
					record, _ := s.getRecord(target, vm)
					return record.Location() != expected
				})
			})
		}
		s.createVM(vm, from)
		waitForRack(from)
		movesAt := s.now.Add(300 * time.Millisecond)
		s.waitUnderLoad(addLoad, time.Second, "the move is due", func() bool { return s.now >= movesAt })
		s.moveVM(vm, from, to)
		waitForRack(to)
		if s.deleteVM(vm, to); isManaged {
			waitForRack(fabric.NoRack)
		}

		failed := s.layout.Nodes[s.layout.GetRack(to).Switches[round/2%2]].RouterID
		waitForNextHop := func(timeout time.Duration, expected bool) {
			s.tb.Helper()
			s.waitUnderLoad(addLoad, timeout, "each switch has the link's state", func() bool {
				return !slices.ContainsFunc(switches, func(target topology.Node) bool {
					members := s.members[target.ID].table.(*edge.Switch).GetEthernetSegments(to)[0].Members
					return slices.ContainsFunc(members, func(m api.MemberInfo) bool { return m.Switch == failed && m.IsNextHop }) != expected
				})
			})
		}
		repair := s.addCondition(faults.Fault{Kind: faults.LinkDown, Links: []faults.Link{{Rack: to, Switch: failed}}})
		waitForNextHop(withdrawalDeadline, false)
		repair()
		waitForNextHop(restartDeadline, true)
	}
}

// The other tenant shares rackA with one that exceeds the address, learning and broadcast limits.
func TestOtherTenantKeepsDeadlinesWhileRackIsPastLimits(t *testing.T) {
	runForBothVMKinds(t, func(t *testing.T, isManaged bool) {
		s := startScript(t, "")
		for _, target := range s.layout.Switches {
			settings := s.layout.BuildSwitchConfig(target.ID)
			settings.ApplyDefaults()
			settings.Limits.AddressesPerRack, settings.Limits.LearningRate, settings.Limits.BroadcastRate = addressLimit, 100, 100
			s.requireNoError(s.members[target.ID].table.(*edge.Switch).Reconfigure(s.hosts[target.ID].process.readClock(), settings))
		}
		s.createVM(newVM(excessVNI, 4999, true), rackB)
		vmCount := 0
		addLoad := func() {
			if vmCount < 10*addressLimit {
				s.createVM(newVM(excessVNI, vmCount, vmCount%2 == 0), rackA)
				vmCount++
			}
			frame := packet.AppendUDP(nil, &packet.UDP{SourceMAC: newVM(excessVNI, 0, true).MAC, DestinationMAC: fabric.BroadcastMAC})
			_, err := s.wakeRackHost(rackA).SendFrame(s.now, rackA, excessVNI, frame)
			s.requireNoError(err)
		}
		s.waitUnderLoad(addLoad, restartDeadline, "the rack is past its limits", func() bool {
			return slices.ContainsFunc(s.layout.Switches, func(target topology.Node) bool {
				drops := s.getSwitchStatus(target).Drops
				return drops[node.DropAddressLimit.String()] > 0 && drops[node.DropRateLimit.String()] > 0
			})
		})
		s.checkDeadlines(addLoad, [2]fabric.RackID{rackA, rackB}, s.layout.Switches, isManaged)
	})
}

// The reflectors keep closing the sessions of the switches of rackA. The other tenant is on the other switches.
func TestOtherTenantKeepsDeadlinesWhileSwitchIsPastLimit(t *testing.T) {
	testtier.SkipIfShort(t)
	runForBothVMKinds(t, func(t *testing.T, isManaged bool) {
		s := startScript(t, "")
		for _, target := range s.layout.Reflectors {
			settings := s.layout.BuildReflectorConfig(target.ID)
			settings.ApplyDefaults()
			settings.Limits.AddressesPerRack = addressLimit
			s.requireNoError(s.members[target.ID].table.(*reflector.Reflector).Reconfigure(s.hosts[target.ID].process.readClock(), settings))
		}
		for index := range 10 * addressLimit {
			s.createVM(newVM(excessVNI, index, index%2 == 0), rackA)
		}
		countRefusals := func() (count uint64) {
			for _, target := range s.layout.Reflectors {
				count += s.getReflectorStatus(target).Counters.RefusedRoutes
			}
			return count
		}
		s.waitUntil(restartDeadline, "a reflector refuses a route", func() bool { return countRefusals() > 0 })
		refusedBefore := countRefusals()
		s.checkDeadlines(func() {}, [2]fabric.RackID{rackB, rackD}, []topology.Node{s.layout.Switches[1], s.layout.Switches[3]}, isManaged)
		if countRefusals() == refusedBefore {
			t.Error("no switch was past the limit while the deadlines were checked")
		}
	})
}
