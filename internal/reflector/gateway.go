package reflector

import (
	"fmt"
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/core/vrf"
	"bilvane.example/evpn/internal/interop/gateway"
	"bilvane.example/evpn/internal/replication/table"
)

// gatewayLink implements gateway.Table. A reflector without the gateway setting has none.
type gatewayLink struct {
	*gateway.Gateway
	reflector  *Reflector
	heardVTEPs []fabric.RouterID
	// reachableVersion and isMeshComplete are what the gateway was last told of.
	reachableVersion uint64
	isMeshComplete   bool
}

// advanceGateway waits for the end of a catch-up, because an import must go above the current record.
func (r *Reflector) advanceGateway(now fabric.Instant) fabric.Instant {
	link := r.gateway
	if link == nil || !r.recovery.isServing {
		return fabric.Never
	}
	if link.hasUnseenTopology() {
		link.reachableVersion, link.isMeshComplete = r.topology.ReachableVersion, link.IsMeshComplete()
		link.NoteTopology()
	}
	return link.Advance(now)
}

// getGatewayDeadline returns now if the steps after advanceGateway have left it work.
func (r *Reflector) getGatewayDeadline(now fabric.Instant) fabric.Instant {
	if link := r.gateway; link != nil && r.recovery.isServing && (link.hasUnseenTopology() || link.HasWork()) {
		return now
	}
	return fabric.Never
}

// noteSession does nothing if link is nil.
func (link *gatewayLink) noteSession() {
	if link != nil {
		link.NoteSession()
	}
}

func (link *gatewayLink) hasUnseenTopology() bool {
	return link.reachableVersion != link.reflector.topology.ReachableVersion || link.isMeshComplete != link.IsMeshComplete()
}

// formatESI returns the configured ESI of a third-party rack, and else the one that derives from the ID.
func (r *Reflector) formatESI(rack fabric.RackID) string {
	if r.gateway != nil {
		if esi, isThirdParty := r.gateway.GetESI(rack); isThirdParty {
			return esi.String()
		}
	}
	if records := r.attachments.byRack[rack]; len(records) > 0 && !slices.ContainsFunc(records, isOwnLink) && slices.ContainsFunc(records, isThirdPartyLink) {
		return ""
	}
	return rack.ESI().String()
}

func (link *gatewayLink) GetTable(vni fabric.VNI) *table.Segment { return link.reflector.GetTable(vni) }

func (link *gatewayLink) GetAttachments(rack fabric.RackID) []fabric.Attachment {
	return link.reflector.attachments.byRack[rack]
}

func (link *gatewayLink) IsReachable(id fabric.RouterID) bool {
	return fabric.ContainsSorted(link.reflector.topology.Reachable, id)
}

func (link *gatewayLink) IsMeshComplete() bool { return link.reflector.feed.isMeshComplete() }

func (link *gatewayLink) GetFabricTime(now fabric.Instant) fabric.Timestamp {
	return link.reflector.clock.Read(now)
}

func (link *gatewayLink) WriteAddress(now fabric.Instant, record *fabric.Address) error {
	r := link.reflector
	limit := r.config.Limits.AddressesPerRack
	if current, _ := r.server.GetAddress(record.Key); !record.IsWithdrawn() && current.Location() != record.Rack && r.addresses.getRack(record.Rack).addressCount >= limit {
		return fmt.Errorf("rack %d is at limits.addresses_per_rack (%d)", record.Rack, limit)
	}
	r.server.MergeAddress(now, record)
	return nil
}

func (link *gatewayLink) WriteAttachment(record *fabric.Attachment) {
	link.reflector.attachments.applyAttachment(nil, record)
}

func (link *gatewayLink) SetHeardVTEPs(addresses []fabric.RouterID) {
	if !slices.Equal(addresses, link.heardVTEPs) {
		link.heardVTEPs, link.reflector.topology.isLocalStale = addresses, true
	}
}

func (link *gatewayLink) ListRelays() (relays []fabric.Endpoint) {
	for _, p := range link.reflector.clients {
		if p.isReady && !p.isClosed && !p.isAbsent && !p.isOverdue {
			relays = append(relays, p.Endpoint)
		}
	}
	return relays
}

// SendPathRequest uses the data channel, as the replies do, so a burst of either displaces no BFD packet.
func (link *gatewayLink) SendPathRequest(now fabric.Instant, relay fabric.Endpoint, rack fabric.RackID) {
	r := link.reflector
	request := packet.Packet{Kind: packet.KindPathRequest, Sender: r.config.RouterID, Ingress: r.config.RouterID, Rack: rack, RequestedAt: now, IsRelayed: true}
	r.network.Send(node.DataChannel, relay, packet.Append(nil, &request))
}

// receivePathReply reports whether payload is a reply that the switch relay passes on. It is false if link or relay is nil.
func (link *gatewayLink) receivePathReply(now fabric.Instant, relay *peer, payload []byte) bool {
	var reply packet.Packet
	if link == nil || relay == nil || relay.neighbor != nil || packet.Decode(payload, &reply) != nil || reply.Kind != packet.KindPathReply {
		return false
	}
	if reply.Quality > packet.LinkFlapping {
		link.HandlePathReply(now, reply.RequestedAt, relay.Endpoint, reply.Rack, reply.Sender)
	}
	return true
}

// noteNetworkRecord does nothing if link is nil.
func (link *gatewayLink) noteNetworkRecord(previous, record *vrf.Record) {
	if link != nil {
		link.NoteNetworkRecord(previous, record)
	}
}

func (link *gatewayLink) GetNetworks() *vrf.Table { return link.reflector.GetNetworks() }

func (link *gatewayLink) WriteNetworkRecord(record *vrf.Record) {
	link.reflector.networks.applyRecord(record)
}

func (link *gatewayLink) IsReflectorReachable(id fabric.RouterID) bool {
	return fabric.ContainsSorted(link.reflector.topology.Component, id)
}
