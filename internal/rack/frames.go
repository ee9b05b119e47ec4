package rack

import (
	"cmp"
	"errors"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/link/mtu"
)

// bridge carries frames between the VMs of a host and the links of their racks.
type bridge struct {
	host     *Host
	oversize mtu.Reporter
	fanOuts  fanOutQueue
	shaper   shaper
}

// The errors of SendFrame, besides ErrUnknownRack and ErrUnknownVM.
var (
	ErrFrameSize = errors.New("the frame is shorter than an Ethernet header or longer than underlay_mtu permits")
	ErrNoLink    = errors.New("every link of the rack is down")
)

// Delivery is one frame that a switch sent into a rack.
type Delivery struct {
	Rack fabric.RackID
	// Switch is zero for the rack's own copy of a frame that it has sent to a migrating VM.
	Switch fabric.RouterID
	VNI    fabric.VNI
	// Frame is valid only during the call of the receiver.
	Frame []byte
	// IsTaken reports whether the rack hosts the destination or, for a group address, any VM of VNI.
	IsTaken bool
	// age is how long the frame has been in the fabric, at least.
	age time.Duration
}

// SetReceiver sets the function that sees every frame delivered into a rack, duplicates and frames
// for absent VMs included. One that waits for a migration is seen when it leaves its queue. receive may call SendFrame.
func (host *Host) SetReceiver(receive func(now fabric.Instant, delivery Delivery)) {
	host.receive = receive
}

// HasVM reports whether rack id is in this process and hosts an active VM with key.
func (host *Host) HasVM(id fabric.RackID, key fabric.Key) bool {
	rack := host.racksByID[id]
	if rack == nil {
		return false
	}
	entry := rack.vms.findActive(key)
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
	if len(frame) < packet.EthernetHeaderSize || host.bridge.isOversize(frame) {
		return 0, ErrFrameSize
	}
	source := rack.vms.findActive(fabric.Key{VNI: vni, MAC: packet.GetSource(frame)})
	if source == nil {
		return 0, ErrUnknownVM
	}
	if link := host.bridge.sendFrame(now, rack, source, frame); link != nil {
		return link.peer.RouterID, nil
	}
	return 0, ErrNoLink
}

// sendFrame returns the link that it used, or nil if it dropped frame.
func (bridge *bridge) sendFrame(now fabric.Instant, rack *rack, source *vm, frame []byte) *link {
	return bridge.sendLinkFrame(now, rack, source, frame, originRack)
}

// sendLinkFrame is sendFrame for a frame of any origin.
func (bridge *bridge) sendLinkFrame(now fabric.Instant, rack *rack, source *vm, frame []byte, origin frameOrigin) *link {
	link, isSteered := rack.selectLink(now, frame)
	if link == nil {
		bridge.host.counters.NoLink++
		return nil
	}
	if isSteered {
		bridge.host.counters.Steered++
	}
	bridge.sendOnLink(now, rack, link, source, frame, origin)
	return link
}

// sendOnLink is sendLinkFrame on link.
func (bridge *bridge) sendOnLink(now fabric.Instant, rack *rack, link *link, source *vm, frame []byte, origin frameOrigin) {
	link.traffic.CountSent(len(frame))
	bridge.host.counters.FramesSent++
	lastSeen := link.token.getLastSeen(now, source.seenAt)
	lastSeen.LocationEpoch, lastSeen.Announcement = max(0, now.Sub(source.presentAt)), source.announcement
	if source.isLocationEpochRestored() && !source.hasPort && !source.isManaged {
		lastSeen.LocationEpoch = packet.RestoredLocationEpoch
	}
	if source.locationEpoch == locationEpochContested {
		lastSeen.SeenAt = 0
	}
	output := packet.Packet{
		Kind: packet.KindLinkFrame, Rack: rack.id, VNI: source.key.VNI, IsManaged: source.isManaged, IsRepeat: source.isAccepted(),
		IsNewLocationEpoch: !source.hasPort && !source.isManaged && source.locationEpoch == locationEpochNew,
		IsFromPort:         origin >= originPort, AwaitsReturn: origin >= originPortUnreviewed, IsRackLocal: origin == originPortRepeated,
		IsDeclared: rack.hasDeclaredClaim(source, frame), LastSeen: lastSeen, Frame: frame,
	}
	channel := bridge.host.announcer.selectChannel(now, origin != originAnnouncement || !source.isAccepted() || source.announcement != 0)
	if channel == node.DataChannel {
		// A late acknowledgement would steer the frames off the link.
		output.Stamp = link.monitor.TakeStamp(now, len(frame))
	}
	if output.IsFromPort && (packet.GetDestination(frame).IsMulticast() || now.Sub(source.seenAt) > packet.MaxLastSeenLag) {
		bridge.dateFrame(now, rack, link, &output)
	}
	if output.AwaitsReturn {
		link.reviews.add(now, output.VNI, frame)
	}
	bridge.host.Migrator.retainCopy(now, rack, link, &output)
	bridge.host.sendOnChannel(channel, link, &output)
}

// dateFrame precedes the sending of a port's multicast frame. Another guest of rack may get that and migrate before the
// switch reads it, and a restarted switch has no fabric time. A unicast needs it only if its device has a backlog.
// The date displaces the stamp, so that gets a datagram of its own.
func (bridge *bridge) dateFrame(now fabric.Instant, rack *rack, link *link, output *packet.Packet) {
	if output.SendTime = packet.NewSendTime(rack.holdover.Read(now)); output.SendTime != 0 && output.Stamp != 0 {
		bridge.host.sendPacket(link, &packet.Packet{Kind: packet.KindLinkProbe, Rack: rack.id, Stamp: output.Stamp, ProbeSize: len(output.Frame)})
	}
}

func (bridge *bridge) handleFrame(now fabric.Instant, rack *rack, link *link, input *packet.Packet) {
	bridge.host.counters.FramesReceived++
	link.traffic.CountReceived(len(input.Frame))
	vni, frame := input.VNI, input.Frame
	if input.IsFromPort && link.reviews.recordReturn(now, vni, frame) {
		return
	}
	age := rack.getFrameAge(now, link, input.LastSeen.SeenAt)
	if rack.precedesPort(now, input, age) {
		bridge.host.counters.BeforeAttach++
		return
	}
	if input.IsFromPort {
		bridge.host.prober.deliverOnBehalf(now, now.Add(-age), rack, vni, frame)
		return
	}
	isRouted, isAdmitted := rack.admitFrame(vni, frame)
	if !isAdmitted {
		bridge.host.counters.WrongNetwork++
		return
	}
	if len(rack.ports.byKey) > 0 {
		bridge.host.prober.yieldVirtualMAC(now, rack, vni, frame)
	}
	delivery := Delivery{Rack: rack.id, Switch: link.peer.RouterID, VNI: vni, Frame: frame, age: age}
	if isRouted || !packet.IsProbe(frame) {
		bridge.deliverFrame(now, rack, delivery, input.CopyID)
		return
	}
	_, delivery.IsTaken = rack.findTarget(vni, frame)
	if packet.GetDestination(frame).IsMulticast() {
		bridge.startFanOut(now, rack, fanOut{rack: rack.id, vni: vni, sentAt: now, frame: frame})
	} else {
		bridge.host.prober.handleProbe(now, rack, link, vni, frame, input.IsSuperseded)
	}
	bridge.host.receive(now, delivery)
}

// precedesPort reports whether input, which was sent age ago, is a unicast from before the attach of its destination, which may be the next tenant of the VNI.
func (rack *rack) precedesPort(now fabric.Instant, input *packet.Packet, age time.Duration) bool {
	if age -= packet.MaxSendTimeError; age <= 0 {
		return false
	}
	port := rack.ports.byKey[fabric.Key{VNI: input.VNI, MAC: packet.GetDestination(input.Frame)}]
	return port != nil && port.attachedAt != 0 && age > now.Sub(port.attachedAt)
}

// unknownFrameAge exceeds any age that a packet.SendTime can express.
const unknownFrameAge = time.Minute

// getFrameAge returns how long ago a frame from link was sent. A restarted process has no fabric time, and takes that of the switch.
// A frame from a link that is not up yet was sent to its predecessor, and may have waited for any time.
func (rack *rack) getFrameAge(now fabric.Instant, link *link, sendTimes fabric.Timestamp) time.Duration {
	sent, forwardedAt := packet.DecodeSendTimes(sendTimes)
	fabricTime := rack.holdover.Read(now)
	if sent != 0 && fabricTime == 0 && !link.session.IsUp() {
		return unknownFrameAge
	}
	return sent.GetAge(cmp.Or(fabricTime, forwardedAt))
}

// findTarget returns the VM that takes a unicast frame, and Delivery.IsTaken.
func (rack *rack) findTarget(vni fabric.VNI, frame []byte) (target *vm, isTaken bool) {
	destination := packet.GetDestination(frame)
	target = rack.findReceiver(fabric.Key{VNI: vni, MAC: destination})
	return target, target != nil || destination.IsMulticast() && rack.vms.segmentSizes[vni] > 0
}

// deliverFrame passes a frame to its VMs and to the receiver, unless it waits for a migration. id names its copy, if any.
func (bridge *bridge) deliverFrame(now fabric.Instant, rack *rack, delivery Delivery, id packet.CopyID) {
	var target *vm
	if target, delivery.IsTaken = rack.findTarget(delivery.VNI, delivery.Frame); delivery.IsTaken {
		bridge.deliverLocally(now, now.Add(-delivery.age), rack, delivery.VNI, nil, target, delivery.Frame)
	} else if bridge.host.Migrator.deferFrame(now, rack, delivery, id) {
		return
	}
	bridge.host.receive(now, delivery)
}

// deliverLocally passes frame to target, or to every VM of vni if target is nil. ingress is nil for a frame from a link.
func (bridge *bridge) deliverLocally(now, sentAt fabric.Instant, rack *rack, vni fabric.VNI, ingress *attachedPort, target *vm, frame []byte) {
	if target == nil {
		bridge.startFanOut(now, rack, fanOut{rack: rack.id, vni: vni, ingress: ingress, sentAt: sentAt, frame: frame})
	} else {
		bridge.writeToDestination(rack, vni, ingress, frame)
	}
	request, isARP := packet.DecodeARP(frame)
	if !isARP || request.Operation != packet.ARPRequest || request.IsGratuitous() {
		return
	}
	if target == nil {
		if target = rack.vms.findEmulated(vni, request.TargetIP); target == nil {
			return
		}
	}
	bridge.answerARP(now, rack, target, &request)
}

// answerARP answers request for target if that is emulated and has the IP, and reports whether it did.
func (bridge *bridge) answerARP(now fabric.Instant, rack *rack, target *vm, request *packet.ARP) bool {
	if request.TargetIP != target.ip || target.hasPort || target.activity != activityActive {
		return false
	}
	if !target.isUnverified() {
		target.seenAt = now
	} else if request.IsProbe() {
		return false
	}
	bridge.host.frame = packet.AppendARPReply(bridge.host.frame[:0], request, target.key.MAC)
	if requester := rack.vms.findActive(fabric.Key{VNI: target.key.VNI, MAC: request.SenderMAC}); requester == nil || !bridge.writeToDestination(rack, target.key.VNI, nil, bridge.host.frame) {
		bridge.sendFrame(now, rack, target, bridge.host.frame)
	}
	return true
}
