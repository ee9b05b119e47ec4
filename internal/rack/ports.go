package rack

import (
	"slices"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/codec/portpolicy"
	"bilvane.example/evpn/internal/link/mtu"
)

// Port is the network interface of a real host, which answers ARP itself.
type Port interface {
	// WriteFrame must not block or retain frame.
	WriteFrame(frame []byte) error
}

// LimitedPort is a Port whose link may drop frames that the underlay would carry.
type LimitedPort interface {
	// GetMaxMTU returns zero if there is no such limit.
	GetMaxMTU() int
}

// attachedPort is a Port with the state of its guest.
type attachedPort struct {
	device Port
	// key is the port's own address.
	key fabric.Key
	// listedMACs is Arrival.MACs, and allowedMACs adds Arrival.VirtualMACs. virtualMACs holds the further MACs that the port has now.
	listedMACs, allowedMACs, virtualMACs []fabric.MAC
	policy                               api.Policy
	drops                                api.PortDrops
	traffic                              portTraffic
	// backup is another port that lists key.MAC and has sent from it last, or nil.
	backup *attachedPort
	// lentVM is the inactive or failed VM of the port while backup uses its entry, or nil.
	lentVM *vm
	// lastIP is the IP that key has used last in ARP or neighbor discovery.
	lastIP fabric.IP
	// guestIPs and furtherIPs are those of VMStatus. One of them last changed at guestIPChangedAt.
	furtherIPs       map[fabric.MAC]fabric.IPv4
	guestIPs         []fabric.IPv4
	guestIPChangedAt fabric.Instant
	// probeTargets is that of VMStatus. It last changed at probeTargetChangedAt.
	probeTargets         []api.ProbeTarget
	probeTargetChangedAt fabric.Instant
	// migratedAt is when the guest was attached or last came from another rack. After a crash it is the time of the restoration.
	migratedAt fabric.Instant
	// attachedAt is migratedAt without the end of a prepared migration. It is zero if no frame from before it can be dated.
	attachedAt fabric.Instant
	// supersededAt is when an address of the port last became inactive.
	supersededAt  fabric.Instant
	neighborCache guestProber
	declared      declaredProbes
	oversize      mtu.SenderLimits
	egress        egressQueue
	dhcpBucket    fabric.TokenBucket
}

// portTable holds the ports of one rack.
type portTable struct {
	// byKey has each port under its own address and under its virtual MACs.
	byKey map[fabric.Key]*attachedPort
	byVNI map[fabric.VNI][]*attachedPort
	scan  declarationScan
	// lastRemoved has each port that was the last of its tenant segment, until reportLastPorts.
	lastRemoved []fabric.Key
	departed    map[fabric.VNI]departedTraffic
}

func (ports *portTable) add(port *attachedPort) {
	if ports.byKey == nil {
		ports.byKey, ports.byVNI = map[fabric.Key]*attachedPort{}, map[fabric.VNI][]*attachedPort{}
	}
	ports.byKey[port.key], ports.byVNI[port.key.VNI] = port, append(ports.byVNI[port.key.VNI], port)
	ports.scan.queue = append(ports.scan.queue, port)
}

// removePort ends the use of key by a port. If that is the port's own address, its virtual MACs go too.
func (rack *rack) removePort(key fabric.Key) {
	ports := &rack.ports
	port := ports.byKey[key]
	if port == nil {
		return
	}
	if delete(ports.byKey, key); key != port.key {
		port.virtualMACs = slices.DeleteFunc(port.virtualMACs, func(mac fabric.MAC) bool { return mac == key.MAC })
		return
	}
	for _, mac := range slices.Clone(port.virtualMACs) {
		rack.releaseVirtualMAC(fabric.Key{VNI: key.VNI, MAC: mac})
	}
	rack.endBackups(port, port.getMACs().Contains)
	ports.recordDeparture(port)
	if ports.byVNI[key.VNI] = slices.DeleteFunc(ports.byVNI[key.VNI], func(other *attachedPort) bool { return other == port }); len(ports.byVNI[key.VNI]) == 0 {
		delete(ports.byVNI, key.VNI)
		if rack.migrations.findDeparture(key) == nil {
			ports.lastRemoved = append(ports.lastRemoved, key)
		}
	}
}

// reportLastPorts makes the switches drop the frames that they hold for a tenant segment without ports, which may get another tenant.
// It follows the last frames of those ports.
func (host *Host) reportLastPorts(rack *rack) {
	for _, key := range rack.ports.lastRemoved {
		for index := range rack.links {
			host.sendPacket(&rack.links[index], &packet.Packet{Kind: packet.KindMigration, Rack: rack.id, Key: key})
		}
	}
	rack.ports.lastRemoved = nil
}

// HandlePortFrame switches a frame that the port of the VM with key has sent, no earlier than sentAfter.
// Switches never return a frame to its source rack, so the rack itself serves the destinations inside it.
func (host *Host) HandlePortFrame(now, sentAfter fabric.Instant, id fabric.RackID, key fabric.Key, frame []byte) (admitted AdmittedFlow) {
	rack := host.racksByID[id]
	if rack == nil {
		return admitted
	}
	port := rack.ports.byKey[key]
	if port == nil {
		host.counters.PortSource++
		return admitted
	}
	if port.policy.EgressRate == 0 && len(port.egress.frames) == 0 {
		return host.bridge.switchPortFrame(now, sentAfter, rack, port, frame)
	}
	if host.bridge.shaper.admitFrame(now, sentAfter, host, rack, port, frame) {
		host.bridge.switchPortFrame(now, sentAfter, rack, port, frame)
	}
	return admitted
}

// switchPortFrame is HandlePortFrame for a frame that is within the egress rate.
func (bridge *bridge) switchPortFrame(now, sentAfter fabric.Instant, rack *rack, port *attachedPort, frame []byte) (admitted AdmittedFlow) {
	host := bridge.host
	if reason := rack.checkPortFrame(port, frame); reason != portpolicy.Permitted {
		if reason == api.DropSourceIP && host.Router.answerRenewal(now, rack, port, frame) {
			return admitted
		}
		host.counters.countPortDrop(port, reason)
		port.traffic.recordDrop(frame, reason)
		return admitted
	}
	port.traffic.recordSent(now, frame)
	if !rack.admitLenderFrame(port, frame) {
		host.counters.PortInactive++
		return admitted
	}
	sourcePort := rack.claimPortMAC(now, port, packet.GetSource(frame))
	source := host.lifecycle.admitPortFrame(now, sentAfter, rack, sourcePort, frame)
	if source == nil {
		return admitted
	}
	if host.prober.recordDeclaredAnswer(now, rack, sourcePort, source, frame); host.prober.answerProbes(now, rack, sourcePort, source, frame) {
		return admitted
	}
	if host.bridge.isOversize(frame) {
		host.bridge.rejectOversize(now, port, frame)
		return admitted
	}
	if host.Router.answerRequest(now, rack, port, frame) {
		return admitted
	}
	bridge.forwardPortFrame(now, rack, port, source, frame)
	return AdmittedFlow{bridge, rack, port, source}
}

// forwardPortFrame passes an admitted frame of source, a VM of port, to a link and to its destinations in rack.
func (bridge *bridge) forwardPortFrame(now fabric.Instant, rack *rack, port *attachedPort, source *vm, frame []byte) {
	host, key, destination := bridge.host, port.key, packet.GetDestination(frame)
	target := rack.findReceiver(fabric.Key{VNI: key.VNI, MAC: destination})
	isForLink := target == nil || target.mayPrecedeGuest() && !rack.migrations.isAnnounced(now, target.key)
	if (destination.IsMulticast() || !isForLink && target.hasPort) && rack.needsReview(source, frame) {
		host.bridge.sendLinkFrame(now, rack, source, frame, originPortUnreviewed)
		return
	}
	if isForLink {
		host.bridge.sendLinkFrame(now, rack, rack.selectRoutedSource(port, source, frame), frame, originPort)
	}
	if target != nil || destination.IsMulticast() {
		host.bridge.deliverLocally(now, now, rack, key.VNI, port, target, frame)
	}
	if mac, isAdvertisement := packet.DecodeVRRP(frame); isAdvertisement {
		host.prober.suggestVirtualMAC(now, rack, port, mac)
	}
}

// writeToDestination passes a unicast frame to the port of its destination, and reports whether there is one.
// ingress is nil unless a port has sent frame.
func (bridge *bridge) writeToDestination(rack *rack, vni fabric.VNI, ingress *attachedPort, frame []byte) (hasPort bool) {
	destination := fabric.Key{VNI: vni, MAC: packet.GetDestination(frame)}
	port := rack.ports.byKey[destination]
	if port == nil {
		return false
	}
	if port != ingress || port.key == destination {
		bridge.writeToPort(port, frame)
	}
	for _, candidate := range rack.listCandidatePorts(port, destination) {
		if candidate != ingress {
			bridge.writeToPort(candidate, frame)
		}
	}
	return true
}

func (bridge *bridge) writeToPort(port *attachedPort, frame []byte) {
	if port.backup != nil && port.backup.device != nil && packet.GetDestination(frame) == port.key.MAC {
		port = port.backup
	}
	if bridge.fanOuts.writeCount++; port.device == nil || port.device.WriteFrame(frame) != nil {
		bridge.host.counters.PortWrite++
		port.traffic.undeliveredCount++
	} else {
		port.traffic.CountReceived(len(frame))
	}
}
