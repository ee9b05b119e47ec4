package tenants

import (
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/vrf"
)

// A switch imports the subnets of a network together, whatever its links permit, so that a routed frame waits for no join.

// listNetworkSubnets returns the subnets of the network that has vni alone, or nil.
func (s *Set) listNetworkSubnets(vni fabric.VNI) []*vrf.Record {
	if subnet := s.Networks.FindSubnet(vni); subnet != nil {
		return s.Networks.ListSubnets(subnet.Network)
	}
	return nil
}

func (s *Set) joinSubnets(now fabric.Instant, subnets []*vrf.Record) {
	for _, record := range subnets {
		if vni := fabric.VNI(record.Index); s.segments.Get(vni) == nil {
			s.addSegment(now, vni)
		}
	}
}

// ReviewNetwork follows a change of the network id, or of one of its subnets.
func (s *Set) ReviewNetwork(now fabric.Instant, id vrf.NetworkID) {
	subnets := s.Networks.ListSubnets(id)
	if slices.ContainsFunc(subnets, func(record *vrf.Record) bool { return s.segments.Get(fabric.VNI(record.Index)) != nil }) {
		s.joinSubnets(now, subnets)
	}
}

// isNetworkInUse reports whether the switch has a reason of its own to import some subnet of the network of vni.
func (s *Set) isNetworkInUse(now fabric.Instant, vni fabric.VNI) bool {
	return slices.ContainsFunc(s.listNetworkSubnets(vni), func(record *vrf.Record) bool {
		tenant := s.segments.Get(fabric.VNI(record.Index))
		return tenant != nil && (tenant.localCount > 0 || now.Sub(tenant.usedAt) < s.Config.SegmentHoldDown)
	})
}
