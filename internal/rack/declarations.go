package rack

import (
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
)

// The switches decide who owns an IP. The rack tells them which claims are declared, lets them review the others before its
// own guests see them, and has a guest answer for a declared IP that another MAC announces.

// frameOrigin is who has built a frame that the rack sends on a link.
type frameOrigin uint8

const (
	originRack frameOrigin = iota
	// originAnnouncement is a round of the rack's own announcement of an unmanaged VM.
	originAnnouncement
	originPort
	// originPortUnreviewed is a guest's frame that the rack delivers to its other guests only when the switch returns it.
	originPortUnreviewed
	// originPortRepeated is such a frame whose first link has failed.
	originPortRepeated
)

// declares reports whether ip is declared for source. A port's declaration covers each of its MACs, because a
// guest may move the IP to a bond or a macvlan.
func (rack *rack) declares(source *vm, ip fabric.IP) bool {
	if port := rack.ports.byKey[source.key]; port != nil {
		if _, source = rack.vms.findHosted(port.key); port.policy.Declares(ip) {
			return true
		}
	}
	return source.ip != 0 && source.ip.ToIP() == ip
}

// hasDeclaredClaim is packet.Packet.IsDeclared for a frame of source.
func (rack *rack) hasDeclaredClaim(source *vm, frame []byte) bool {
	claim := packet.DecodeIPClaim(frame)
	return claim.Kind != packet.NoClaim && rack.declares(source, claim.IP)
}

// needsReview reports whether frame, from source to the other ports, claims an IP that may be declared for a VM in any rack.
// Without a switch that can verify that VM, the rack delivers the frame at once.
func (rack *rack) needsReview(source *vm, frame []byte) bool {
	claim := packet.DecodeIPClaim(frame)
	if claim.Kind == packet.NoClaim || claim.Kind == packet.ClaimByDetection || rack.declares(source, claim.IP) {
		return false
	}
	refusal, _ := rack.describeRefusal(source.key)
	return len(rack.ports.byVNI[source.key.VNI]) > 1 && rack.bestPreference == preferenceActive && refusal == ""
}

// deliverOnBehalf delivers a frame from a switch as if the port of its source had sent it at sentAt.
func (prober *prober) deliverOnBehalf(now, sentAt fabric.Instant, rack *rack, vni fabric.VNI, frame []byte) {
	ingress := rack.ports.byKey[fabric.Key{VNI: vni, MAC: packet.GetSource(frame)}]
	if ingress == nil && rack.vms.findActive(fabric.Key{VNI: vni, MAC: packet.GetSource(frame)}) == nil {
		// The other ports may be those of the next tenant.
		return
	}
	if ingress != nil && ingress.backup != nil {
		ingress = ingress.backup
	}
	if target, isTaken := rack.findTarget(vni, frame); isTaken {
		prober.host.bridge.deliverLocally(now, sentAt, rack, vni, ingress, target, frame)
	}
}

// repeatReviews follows a transition of changed. The other racks may have had the frames that it has lost, so they get none of them.
func (prober *prober) repeatReviews(now fabric.Instant, rack *rack, changed *link) {
	for _, review := range changed.reviews.recordLinkChange(now, changed.session.IsUp()) {
		switch source := rack.vms.findActive(fabric.Key{VNI: review.vni, MAC: packet.GetSource(review.frame)}); {
		case source == nil:
		case rack.needsReview(source, review.frame):
			prober.host.bridge.sendLinkFrame(now, rack, source, review.frame, originPortRepeated)
		default:
			prober.deliverOnBehalf(now, now, rack, review.vni, review.frame)
		}
	}
}

// defendDeclaration follows the delivery of an announcement of ip by another guest to port, whose VM is owner.
func (prober *prober) defendDeclaration(rack *rack, port *attachedPort, owner *vm, ip fabric.IP) {
	if rack.declares(owner, ip) {
		prober.probeDeclaredIP(port, ip)
	}
}
