package session

import (
	"slices"
	"time"

	"bilvane.example/evpn/internal/bgp"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/wire"
)

func (session *Session) sendOpen(isFabric bool) {
	config := &session.config
	open := bgp.Open{
		ASN: config.ASN, HoldSeconds: uint16(config.HoldTime / time.Second), RouterID: uint32(config.RouterID),
		Capabilities: bgp.Capabilities{
			Families:       []bgp.Family{bgp.FamilyEVPN, bgp.FamilyConstraint},
			HasFourOctetAS: true, HasExtendedMessage: true,
		},
	}
	if isFabric {
		open.Unknown = []bgp.RawCapability{config.Capability.Encode()}
	} else {
		// Without families, both capabilities mean that this node retains a restarting peer's
		// routes, and does not ask the peer to do the same (RFC 4724 section 3).
		open.HasRouteRefresh, open.HasLongLived = true, true
		open.GracefulRestart = &bgp.GracefulRestart{HasNotification: true}
	}
	session.write(open.AppendTo(config.Buffers.output[:0]))
}

func (session *Session) handleOpen(now fabric.Instant, body []byte, handler Handler) error {
	open, err := bgp.ParseOpen(body)
	if err != nil {
		return session.failMalformed(err)
	}
	capability, err := wire.FindCapability(open.Unknown)
	if err != nil {
		return session.fail(err)
	}
	session.peer = Peer{RouterID: fabric.RouterID(open.RouterID), ASN: open.ASN, Capability: capability, Standard: open.Capabilities}
	if session.config.IsPassive && capability != nil {
		session.network.SetPeer(session.connection, capability.Endpoint)
	}
	if err := session.checkPeer(handler); err != nil {
		return session.fail(err)
	}
	if session.state == Closed {
		return nil
	}
	if session.config.IsPassive {
		session.sendOpen(capability != nil)
	}
	session.state = OpenConfirm
	session.holdTime = min(session.config.HoldTime.Truncate(time.Second), time.Duration(open.HoldSeconds)*time.Second)
	session.sendKeepalive(now)
	return nil
}

func (session *Session) checkPeer(handler Handler) error {
	config, peer := &session.config, &session.peer
	_, isStandardServed := handler.(StandardHandler)
	switch {
	case peer.ASN != config.ASN:
		return bgp.NewNotification(bgp.ErrorBadPeerAS, "peer %s has ASN %d, expected %d: only iBGP is supported", peer.RouterID, peer.ASN, config.ASN)
	case peer.Capability != nil && peer.Capability.Fabric.ConflictsWith(config.Capability.Fabric):
		return bgp.NewNotification(bgp.ErrorBadPeerAS, "peer %s is of fabric %q, expected %q", peer.RouterID, peer.Capability.Fabric, config.Capability.Fabric)
	case peer.RouterID == config.RouterID:
		return bgp.NewNotification(bgp.ErrorBadIdentifier, "peer has the local router ID %s", peer.RouterID)
	case !slices.Contains(peer.Standard.Families, bgp.FamilyEVPN):
		return bgp.NewNotification(bgp.ErrorUnsupportedCapability, "peer %s lacks the L2VPN EVPN family", peer.RouterID).WithData(1, 4, 0, 25, 0, 70)
	case !peer.Standard.HasFourOctetAS:
		return bgp.NewNotification(bgp.ErrorUnsupportedCapability, "peer %s lacks the 4-octet AS capability", peer.RouterID).WithData(65, 0)
	case peer.Capability != nil && !peer.Standard.HasExtendedMessage:
		return bgp.NewNotification(bgp.ErrorUnsupportedCapability, "fabric peer %s lacks extended messages", peer.RouterID).WithData(6, 0)
	case peer.Capability == nil && !isStandardServed:
		return bgp.NewNotification(bgp.ErrorUnsupportedCapability, "peer %s lacks the fabric capability", peer.RouterID).WithData(wire.CapabilityCode, 0)
	case config.Admit != nil:
		return config.Admit(*peer)
	}
	return nil
}
