package learning

import (
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
)

// A rack gets the broadcasts of each tenant segment in which it has a live address. For a static
// tenant segment its switches advertise an address of the rack's own, so that a host that has never
// sent a frame gets the request that makes it answer.

func (learner *Learner) advertiseStaticSegments(now fabric.Instant) {
	if now < learner.staticCheckAt || !learner.IsServing {
		return
	}
	learner.staticCheckAt = now.Add(learner.Parameters.ResendDelay)
	for _, l := range learner.links.List() {
		for _, span := range l.StaticSegments {
			for vni := span.First; vni <= span.Last && l.IsWorking(); vni++ {
				tenant, key := learner.tenants.Join(now, vni), fabric.Key{VNI: vni, MAC: packet.GetRackMAC(l.Rack)}
				if record, _ := tenant.Get(key.MAC); record.Location() != l.Rack && learner.tenants.LookUpAddress(now, tenant, key.MAC) && learner.tasks[localKey{key, l.Rack}] == nil {
					learner.advertise(now, l, tenant, &fabric.Address{Key: key, Rack: l.Rack, Sequence: max(record.Sequence+1, fabric.Sequence(learner.Clock.Read(now)))}, false)
				}
			}
		}
	}
}
