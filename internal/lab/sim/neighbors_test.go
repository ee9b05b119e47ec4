package sim

import (
	"fmt"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/lab/faults"
	"bilvane.example/evpn/internal/rack"
)

// The guest's IPv6 frame and its ARP reply race the rack's announcement, on either switch of the rack.
// Either IPv4 address may get into the route.
func TestEveryIPOfGuestWithConfiguredIPIsLearned(t *testing.T) {
	t.Parallel()
	s := &guestScript{script: startScript(t, "")}
	for index := range 120 {
		vm := newVM(guestVNI, index, false)
		g := &guest{key: getKey(vm), rack: rackA, ips: []fabric.IP{{0: 0xfd, 15: byte(1 + index)}, vm.IP.ToIP(), (vm.IP + 1000).ToIP()}, answers: map[fabric.IP][]fabric.MAC{}}
		s.servers = append(s.servers, g)
		arrival := rack.Arrival{Port: g}
		arrival.VNI, arrival.MAC, arrival.IP = guestVNI, vm.MAC, vm.IP
		host := s.wakeRackHost(rackA)
		s.requireNoError(host.AddVM(s.now, rackA, arrival))
		s.runFor(time.Duration(index%4) * time.Millisecond)
		s.wakeRackHost(rackA).HandlePortFrame(s.now, s.now, rackA, g.key, packet.AppendBindingAnnouncement(nil, g.newBinding(g.ips[0])))
		s.runGuests(time.Duration(index/4) * 2 * time.Millisecond)
		request := packet.ARP{SenderMAC: newVM(guestVNI, 200, false).MAC, SenderIP: 1, TargetIP: vm.IP + 1000}
		s.wakeRackHost(rackA).HandlePortFrame(s.now, s.now, rackA, g.key, packet.AppendARPReply(nil, &request, vm.MAC))
		s.runGuests(100 * time.Millisecond)
	}
	s.runGuests(2 * moveDeadline)
	for index, g := range s.servers {
		record, _ := s.getRecord(s.layout.Reflectors[0], newVM(guestVNI, index, false))
		for _, ip := range g.ips {
			if binding := s.getBinding(s.layout.Reflectors[0], ip); record.IP.ToIP() != ip && (binding.MAC != g.key.MAC || binding.IsWithdrawn()) {
				t.Errorf("guest %d has the address %+v, and no binding for %v", index, record, ip)
			}
		}
	}
}

func TestRequesterInRackOfSilentOwnerIsCorrected(t *testing.T) {
	t.Parallel()
	s := startGuestScript(t, 0)
	s.runGuests(moveDeadline)
	requester, owner := s.observers[1], s.servers[1]
	s.moveVirtualIPs(owner)
	owner.output = nil
	for _, ip := range virtualIPs {
		requester.requestIP(ip)
	}
	s.runGuests(moveDeadline)
	for _, ip := range virtualIPs {
		if announced := requester.announced[ip]; announced != owner.key.MAC {
			t.Errorf("%v was last announced to the requester for %v, expected %v; the answers were %v", ip, announced, owner.key.MAC, requester.answers[ip])
		}
		if owner.announced[ip] == owner.key.MAC {
			t.Errorf("the owner of %v got its own announcement", ip)
		}
	}
}

func TestRemovedIPv4LeavesTheRoute(t *testing.T) {
	t.Parallel()
	const addressTimeout = 4 * time.Second
	s := &guestScript{script: startScript(t, ", address_timeout: 4s")}
	withoutIPv6, withIPv6, unchanged := s.createGuest(1, rackA, true, false), s.createGuest(2, rackA, true, false), s.createGuest(3, rackA, true, false)
	withoutIPv6.ips, withoutIPv6.output = withoutIPv6.ips[1:], withoutIPv6.output[1:]
	s.servers = []*guest{withoutIPv6, withIPv6, unchanged}
	s.runGuests(moveDeadline)
	checkRoutes := func(expectedCount int) {
		t.Helper()
		for index := range s.servers {
			vm := newVM(guestVNI, 1+index, false)
			if record, _ := s.getRecord(s.layout.Reflectors[0], vm); record.Location() != rackA || (record.IP == vm.IP) != (len(s.servers)-index <= expectedCount) {
				t.Errorf("guest %d has the address %+v, expected only the last %d guests to have their IP", index, record, expectedCount)
			}
		}
	}
	checkRoutes(3)
	withoutIPv6.ips, withIPv6.ips = nil, withIPv6.ips[:1]
	for end := s.now.Add(2 * addressTimeout); s.now < end; s.runGuests(300 * time.Millisecond) {
		for _, g := range s.servers {
			g.output = append(g.output, packet.AppendUDP(nil, &packet.UDP{SourceMAC: g.key.MAC, DestinationMAC: fabric.BroadcastMAC}))
		}
	}
	checkRoutes(1)
}

// Such requests are flooded, so the owners must get them.
func TestIPsResolveWithoutReflectors(t *testing.T) {
	t.Parallel()
	s := startGuestScript(t, 0)
	s.runGuests(moveDeadline)
	for count := 1; count <= len(s.layout.Switches); count++ {
		undo := s.addCondition(faults.Fault{Kind: faults.Partition, Plane: faults.ControlPlane}, s.layout.Switches[:count]...)
		s.runGuests(5 * time.Second)
		s.checkAnswers(fmt.Sprintf("with %d switches cut off", count))
		undo()
		s.runGuests(5 * time.Second)
	}
	s.killNodes(s.layout.Reflectors...)
	s.runGuests(5 * time.Second)
	s.checkAnswers("without reflectors")
	s.moveVirtualIPs(s.servers[1])
	s.runGuests(moveDeadline)
	s.checkAnswers("after a failover without reflectors")
}
