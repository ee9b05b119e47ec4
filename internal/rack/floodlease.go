package rack

import (
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
)

// floodLease names the one switch that may deliver the broadcasts of third-party switches into a rack. The rack
// arbitrates, because it is the only node that both its switches reach whenever both could deliver.
type floodLease struct {
	holder    fabric.RouterID
	expiresAt fabric.Instant
}

// handleFloodLeaseRequest grants or renews the lease on a distributing link. A refusal has no reply.
func (lag *lag) handleFloodLeaseRequest(now fabric.Instant, rack *rack, source *link, requestedAt fabric.Instant) {
	// A previous process may have granted a lease just before this one started.
	availableAt := max(rack.floodLease.expiresAt, lag.host.environment.Now.Add(packet.FloodLeaseDuration))
	if !source.isDistributing || source.peer.RouterID != rack.floodLease.holder && now < availableAt {
		return
	}
	rack.floodLease = floodLease{holder: source.peer.RouterID, expiresAt: now.Add(packet.FloodLeaseDuration)}
	lag.host.sendPacket(source, &packet.Packet{Kind: packet.KindFloodLease, Rack: rack.id, RequestedAt: requestedAt})
}
