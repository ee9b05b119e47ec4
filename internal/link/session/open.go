package session

import (
	"errors"
	"slices"
	"strings"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/bgp"
	"bilvane.example/evpn/internal/codec/wire"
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
	session.peer.Standard = open.Capabilities
	capability, err := wire.FindCapability(open.Unknown)
	if err != nil {
		if notification, _ := errors.AsType[*bgp.Notification](err); notification != nil && notification.Code == bgp.ErrorUnsupportedCapability {
			_, notification.Data = session.listMissingCapabilities(false)
		}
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
	session.SendKeepalive(now)
	return nil
}

func (session *Session) checkPeer(handler Handler) error {
	config, peer := &session.config, &session.peer
	_, isStandardServed := handler.(StandardHandler)
	missingNames, missing := session.listMissingCapabilities(isStandardServed)
	switch {
	case peer.ASN != config.ASN:
		return bgp.NewNotification(bgp.ErrorBadPeerAS, "peer %s has ASN %d, expected %d: only iBGP is supported", peer.RouterID, peer.ASN, config.ASN)
	case peer.Capability != nil && peer.Capability.Fabric.ConflictsWith(config.Capability.Fabric):
		return bgp.NewNotification(bgp.ErrorBadPeerAS, "peer %s is of fabric %q, expected %q", peer.RouterID, peer.Capability.Fabric, config.Capability.Fabric)
	case peer.RouterID == config.RouterID:
		return bgp.NewNotification(bgp.ErrorBadIdentifier, "peer has the local router ID %s", peer.RouterID)
	case len(missingNames) > 0:
		return bgp.NewNotification(bgp.ErrorUnsupportedCapability, "peer %s lacks %s", peer.RouterID, strings.Join(missingNames, " and ")).WithData(missing...)
	case config.Admit != nil:
		return config.Admit(*peer)
	}
	return nil
}

// listMissingCapabilities returns the required capabilities that the peer lacks: by name, and encoded as in this
// node's OPEN (RFC 5492 section 5).
func (session *Session) listMissingCapabilities(isStandardServed bool) (names []string, encoded []byte) {
	peer, missing := &session.peer, bgp.Open{ASN: session.config.ASN}
	if !slices.Contains(peer.Standard.Families, bgp.FamilyEVPN) {
		names, missing.Families = append(names, "the L2VPN EVPN family"), []bgp.Family{bgp.FamilyEVPN}
	}
	if !peer.Standard.HasFourOctetAS {
		names, missing.HasFourOctetAS = append(names, "the 4-octet AS capability"), true
	}
	if peer.Capability != nil && !peer.Standard.HasExtendedMessage {
		names, missing.HasExtendedMessage = append(names, "extended messages"), true
	}
	if peer.Capability == nil && !isStandardServed {
		names, missing.Unknown = append(names, "the fabric capability"), []bgp.RawCapability{session.config.Capability.Encode()}
	}
	return names, missing.EncodeCapabilities()
}
