package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
)

// The old owner is server 0 or 2, which is managed. Its IPs are in its address record and in bindings.
func TestOneRequestFindsSilentNewOwner(t *testing.T) {
	t.Parallel()
	for _, from := range []int{0, 2} {
		for _, to := range []int{1, 3} {
			for requester := range 4 {
				t.Run(fmt.Sprintf("from %d to %d for %d", from, to, requester), func(t *testing.T) {
					s := startGuestScript(t, 0)
					former, next := s.servers[from], s.servers[to]
					s.moveVirtualIPs(former)
					s.runGuests(2 * moveDeadline)
					moved := slices.Clone(former.ips[1:])
					former.ips, next.ips = former.ips[:1], append(next.ips, moved...)
					for _, ip := range moved {
						s.observers[requester].requestIP(ip)
					}
					s.runGuests(moveDeadline)
					s.checkAnswers("1 s after the first request")
					s.checkBindings()
				})
			}
		}
	}
}

func TestRequestsForUnchangedOwnerCauseNoBindingOrBroadcast(t *testing.T) {
	runForBothVMKinds(t, func(t *testing.T, isManaged bool) {
		s, vm := startGuestScript(t, 0), newVM(guestVNI, 30, isManaged)
		s.createVM(vm, rackB)
		// The first requests are flooded for the IPs that no switch has confirmed yet.
		s.checkAnswers("at the start")
		s.runGuests(2 * moveDeadline)
		countFlooded := func() (count uint64) {
			for _, target := range s.layout.Switches {
				count += s.getSwitchStatus(target).Counters.Flooded
			}
			return count
		}
		floodedBefore := countFlooded()
		for range 5 {
			s.observers[0].requestIP(vm.IP.ToIP())
			s.checkAnswers("without a change")
			s.runGuests(moveDeadline)
		}
		if binding := s.getBinding(s.layout.Reflectors[0], vm.IP.ToIP()); binding != (fabric.Binding{}) || countFlooded() != floodedBefore {
			t.Errorf("the binding is %+v and %d frames were flooded, expected none", binding, countFlooded()-floodedBefore)
		}
	})
}

func TestRequestsDoNotKeepDeletedIPAlive(t *testing.T) {
	t.Parallel()
	s := startGuestScript(t, 0)
	s.runGuests(moveDeadline)
	s.owner.ips = s.owner.ips[:len(s.owner.ips)-len(virtualIPs)]
	for end := s.now.Add(s.layout.Scenario.Topology.AddressTimeout * 3 / 2); s.now < end; s.runGuests(500 * time.Millisecond) {
		for _, ip := range virtualIPs {
			s.observers[1].requestIP(ip)
		}
	}
	for _, ip := range virtualIPs {
		if binding := s.getBinding(s.layout.Reflectors[0], ip); !binding.IsWithdrawn() {
			t.Errorf("the binding is %+v, expected a tombstone", binding)
		}
	}
}

// Bindings are not acknowledged, so a power loss of every node can bring back the former owner's.
func TestOneRequestRepairsLostBinding(t *testing.T) {
	t.Parallel()
	s := startGuestScript(t, 0)
	s.runGuests(2 * moveDeadline)
	for _, target := range s.layout.Reflectors {
		s.members[target.ID].oldDisk = s.members[target.ID].disk.clone()
	}
	former := s.owner
	s.moveVirtualIPs(s.servers[1])
	s.runGuests(moveDeadline)
	s.killNodes(s.listRouters()...)
	for _, target := range s.layout.Reflectors {
		s.members[target.ID].disk = s.members[target.ID].oldDisk
	}
	s.startNodes(s.listRouters()...)
	s.runGuests(restartDeadline)
	if binding := s.getBinding(s.layout.Switches[0], virtualIPs[0]); binding.MAC != former.key.MAC {
		t.Fatalf("the binding is %+v, expected that of the former owner", binding)
	}
	for _, ip := range virtualIPs {
		s.observers[2].requestIP(ip)
	}
	s.runGuests(moveDeadline)
	s.checkAnswers("1 s after the first request")
}
