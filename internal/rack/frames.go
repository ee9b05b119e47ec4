package rack

import (
	"errors"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/packet"
)

// The errors of SendFrame, besides ErrUnknownRack and ErrUnknownVM.
var (
	ErrFrameSize = errors.New("the frame is shorter than an Ethernet header or longer than underlay_mtu permits")
	ErrNoLink    = errors.New("every link of the rack is down")
)

// Delivery is one frame that a switch sent into a rack.
type Delivery struct {
	Rack   fabric.RackID
	Switch fabric.RouterID
	VNI    fabric.VNI
	// Frame is valid only during the call of the receiver.
	Frame []byte
	// IsTaken reports whether the rack hosts the destination or, for a group address, any VM of VNI.
	IsTaken bool
}

// SetReceiver sets the function that sees every frame delivered into a rack, duplicates and frames
// for absent VMs included. It may call SendFrame.
func (host *Host) SetReceiver(receive func(now fabric.Instant, delivery Delivery)) {
	host.receive = receive
}

// HasVM reports whether rack id is in this process and hosts the VM with key.
func (host *Host) HasVM(id fabric.RackID, key fabric.Key) bool {
	rack := host.racksByID[id]
	if rack == nil {
		return false
	}
	_, entry := rack.vms.findHosted(key)
	return entry != nil
}

// SendFrame sends frame from the VM that its source address names, on the link that the LAG hashes
// it to, and returns that link's switch. It does no switching between the VMs of one rack: the
// caller checks HasVM for a destination that may be local. A late caller may send for a VM that has left,
// so the frame does not advance the time at which the VM was last seen.
func (host *Host) SendFrame(now fabric.Instant, id fabric.RackID, vni fabric.VNI, frame []byte) (fabric.RouterID, error) {
	rack := host.racksByID[id]
	if rack == nil {
		return 0, ErrUnknownRack
	}
	if len(frame) < packet.EthernetHeaderSize || host.isOversize(frame) {
		return 0, ErrFrameSize
	}
	_, source := rack.vms.findHosted(fabric.Key{VNI: vni, MAC: packet.GetSource(frame)})
	if source == nil {
		return 0, ErrUnknownVM
	}
	if link := host.sendFrame(now, rack, source, frame); link != nil {
		return link.peer.RouterID, nil
	}
	return 0, ErrNoLink
}

// sendFrame returns the link that it used, or nil if it dropped frame.
func (host *Host) sendFrame(now fabric.Instant, rack *rack, source *vm, frame []byte) *link {
	link := rack.selectLink(frame)
	if link == nil {
		host.counters.NoLink++
		return nil
	}
	host.counters.FramesSent++
	presence := link.token.getPresence(now, source.seenAt)
	presence.Stay, presence.Announcement = max(0, now.Sub(source.presentAt)), source.announcement
	host.sendPacket(link, &packet.Packet{
		Kind: packet.KindLinkFrame, Rack: rack.id, VNI: source.key.VNI, IsManaged: source.isManaged, IsRepeat: source.isAccepted, Presence: presence, Frame: frame,
	})
	return link
}

func (host *Host) handleFrame(now fabric.Instant, rack *rack, link *link, vni fabric.VNI, frame []byte) {
	host.counters.FramesReceived++
	if source := packet.GetSource(frame); isVirtualMAC(source) {
		rack.releaseVirtualMAC(fabric.Key{VNI: vni, MAC: source})
	}
	destination := packet.GetDestination(frame)
	_, target := rack.vms.findHosted(fabric.Key{VNI: vni, MAC: destination})
	isTaken := target != nil || destination.IsMulticast() && rack.vms.segmentSizes[vni] > 0
	if isTaken {
		host.deliverLocally(now, rack, link, vni, target, frame)
	}
	host.receive(now, Delivery{Rack: rack.id, Switch: link.peer.RouterID, VNI: vni, Frame: frame, IsTaken: isTaken})
}

// deliverLocally passes frame to target, or to every VM of vni if target is nil. ingress is nil for a
// frame from a port.
func (host *Host) deliverLocally(now fabric.Instant, rack *rack, ingress *link, vni fabric.VNI, target *vm, frame []byte) {
	request, isARP := packet.DecodeARP(frame)
	isRequest := isARP && request.Operation == packet.ARPRequest && !request.IsGratuitous()
	_, isProbe := packet.DecodeProbeMAC(request.SenderMAC)
	isProbe = isProbe && isRequest && ingress != nil
	host.writeToPorts(rack, vni, frame)
	if !isRequest {
		return
	}
	if target == nil {
		index, isFound := rack.vms.byIP[ipKey{vni, request.TargetIP}]
		if !isFound {
			return
		}
		target = &rack.vms.entries[index]
	}
	host.answerARP(now, rack, ingress, target, &request, isProbe)
}

// answerARP answers a request that reached target over ingress.
func (host *Host) answerARP(now fabric.Instant, rack *rack, ingress *link, target *vm, request *packet.ARP, isProbe bool) {
	switch {
	case isProbe && target.isManaged && request.TargetMAC == 0:
		// The guest does not know the sequence number, so its own reply confirms only its IP.
		host.queueAnnouncement(now, rack, ingress, target)
	case (request.TargetIP == target.ip || isProbe && request.TargetIP == 0) && !target.hasPort:
		target.seenAt, request.TargetIP = now, target.ip
		if host.frame = packet.AppendARPReply(host.frame[:0], request, target.key.MAC); !host.writeToPorts(rack, target.key.VNI, host.frame) {
			host.sendFrame(now, rack, target, host.frame)
		}
	default:
		return
	}
	if isProbe {
		host.counters.ProbesAnswered++
	}
}
