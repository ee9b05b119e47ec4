package sim

import (
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
)

// The two frames race each other and the first route, on either switch of the rack.
func TestSecondIPOfNewGuestIsLearned(t *testing.T) {
	t.Parallel()
	s := &guestScript{script: startScript(t, "")}
	for index := range 40 {
		vm := newVM(guestVNI, index, false)
		g := &guest{key: getKey(vm), rack: rackA, ips: []fabric.IP{vm.IP.ToIP(), (vm.IP + 1000).ToIP()}, answers: map[fabric.IP][]fabric.MAC{}}
		s.servers = append(s.servers, g)
		s.attachGuest(g, false)
		for _, ip := range g.ips {
			request := packet.ARP{SenderMAC: newVM(guestVNI, 100, false).MAC, SenderIP: 1, TargetIP: ip.ToIPv4()}
			s.wakeRackHost(rackA).HandlePortFrame(s.now, s.now, rackA, g.key, packet.AppendARPReply(nil, &request, vm.MAC))
			s.runGuests(time.Duration(index/4) * 2 * time.Millisecond)
		}
	}
	s.runGuests(2 * moveDeadline)
	for index, g := range s.servers {
		record, _ := s.getRecord(s.layout.Reflectors[0], newVM(guestVNI, index, false))
		for _, ip := range g.ips {
			if binding := s.getBinding(s.layout.Reflectors[0], ip); record.IP != ip.ToIPv4() && binding.MAC != g.key.MAC {
				t.Errorf("guest %d has the address %+v, and no binding for %v", index, record, ip)
			}
		}
	}
}
