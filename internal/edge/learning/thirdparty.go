package learning

import (
	"maps"

	"bilvane.example/evpn/internal/edge/tenants"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/packet"
)

// A third-party switch may answer requests from the exported routes, and suppress the announcement of an IP's new owner.
// The only sign of a stale route is then a packet to the former owner, so that starts a verification as a request does.

// destinationChecks limits those verifications to one per IP and ClaimLifetime.
type destinationChecks struct {
	nextAt  map[fabric.BindingKey]fabric.Instant
	sweepAt fabric.Instant
}

func (checks *destinationChecks) recordCheck(now fabric.Instant, key fabric.BindingKey) {
	if checks.nextAt == nil {
		checks.nextAt = map[fabric.BindingKey]fabric.Instant{}
	}
	if now >= checks.sweepAt {
		checks.sweepAt = now.Add(ClaimLifetime)
		maps.DeleteFunc(checks.nextAt, func(_ fabric.BindingKey, nextAt fabric.Instant) bool { return now >= nextAt })
	}
	checks.nextAt[key] = now.Add(ClaimLifetime)
}

// verifyDestination probes the destination IP of a third party's frame, if the table has it at the destination MAC in one of this switch's racks.
func (prober *Prober) verifyDestination(now fabric.Instant, tenant *tenants.Segment, frame []byte) {
	key := fabric.BindingKey{VNI: tenant.VNI(), IP: packet.GetDestinationIP(frame)}
	if now < prober.destinations.nextAt[key] || !key.IP.IsUnicast() {
		return
	}
	binding, location := tenant.ResolveIP(key.IP)
	if l := prober.links.Find(location); l != nil && binding.MAC == packet.GetDestination(frame) {
		prober.destinations.recordCheck(now, key)
		prober.startVerification(now, l, tenant, binding.MAC, key.IP)
	}
}
