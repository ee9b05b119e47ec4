package edge

import (
	"time"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/packet"
)

// A rack gets the broadcasts of each tenant segment in which it has a live address. For a static
// tenant segment its switches advertise an address of the rack's own, so that a host that has never
// sent a frame gets the request that makes it answer.

const staticCheckInterval = 500 * time.Millisecond

func (s *Switch) advertiseStaticSegments(now fabric.Instant) {
	if now < s.staticCheckAt || !s.device.IsServing {
		return
	}
	s.staticCheckAt = now.Add(staticCheckInterval)
	for _, l := range s.links.List() {
		for _, span := range l.StaticSegments {
			for vni := span.First; vni <= span.Last && l.IsWorking(); vni++ {
				tenant, key := s.tenants.Join(now, vni), fabric.Key{VNI: vni, MAC: packet.GetRackMAC(l.Rack)}
				if record, _ := tenant.Get(key.MAC); record.Location() != l.Rack && tenant.IsComplete() && s.learner.tasks[localKey{key, l.Rack}] == nil {
					s.advertise(now, l, tenant, &fabric.Address{Key: key, Rack: l.Rack, Sequence: max(record.Sequence+1, fabric.Sequence(s.device.Clock.Read(now)))}, false)
				}
			}
		}
	}
}
