package rack

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/link/mtu"
)

// tenantTrafficRetention lets a scrape see the last frames of a tenant segment that has left a rack.
const tenantTrafficRetention = 10 * time.Minute

// answerTimeout exceeds the wait for the answer to ProbeGuest, and maxProbedIPs bounds the IPs of one port within that.
const answerTimeout, maxProbedIPs = time.Second, 256

// portTraffic is what an operator sees of a port.
type portTraffic struct {
	api.Traffic
	undeliveredCount uint64
	lastFrameAt      fabric.Instant
	// foreignMAC is that of api.PortStatus.
	foreignMAC fabric.MAC
	// probedIPs has the time of the last frame from each IP that ProbeGuest has probed, until probedUntil.
	probedIPs   map[fabric.IP]fabric.Instant
	probedUntil fabric.Instant
}

// recordSent follows each frame that the port's policy permits.
func (traffic *portTraffic) recordSent(now fabric.Instant, frame []byte) {
	traffic.CountSent(len(frame))
	if traffic.lastFrameAt, traffic.foreignMAC = now, 0; now < traffic.probedUntil {
		traffic.recordAnswer(now, frame)
	}
}

func (traffic *portTraffic) recordAnswer(now fabric.Instant, frame []byte) {
	sender, _ := packet.DecodeSender(frame)
	for _, ip := range [...]fabric.IP{sender.IP, packet.GetClaimedIP(frame)} {
		if _, isProbed := traffic.probedIPs[ip]; isProbed {
			traffic.probedIPs[ip] = now
		}
	}
}

// recordDrop follows each other frame.
func (traffic *portTraffic) recordDrop(frame []byte, reason api.PortDropReason) {
	if reason == api.DropSourceMAC {
		traffic.foreignMAC = packet.GetSource(frame)
	}
}

// departedTraffic sums the removed ports of one tenant segment.
type departedTraffic struct {
	api.Traffic
	// unusedSince is when a report first found the tenant segment without a port, or zero.
	unusedSince fabric.Instant
}

func addTraffic(sum, added api.Traffic) api.Traffic {
	return api.Traffic{
		FramesSent: sum.FramesSent + added.FramesSent, BytesSent: sum.BytesSent + added.BytesSent,
		FramesReceived: sum.FramesReceived + added.FramesReceived, BytesReceived: sum.BytesReceived + added.BytesReceived,
	}
}

// recordDeparture keeps the counters of the tenant segment of port from decreasing at its removal.
func (ports *portTable) recordDeparture(port *attachedPort) {
	if ports.departed == nil {
		ports.departed = map[fabric.VNI]departedTraffic{}
	}
	ports.departed[port.key.VNI] = departedTraffic{Traffic: addTraffic(ports.departed[port.key.VNI].Traffic, port.traffic.Traffic)}
}

func (ports *portTable) listTenantTraffic(now fabric.Instant) (list []api.TenantTraffic) {
	sums := map[fabric.VNI]api.Traffic{}
	for vni, departed := range ports.departed {
		if departed.unusedSince = cmp.Or(departed.unusedSince, now); len(ports.byVNI[vni]) > 0 {
			departed.unusedSince = 0
		} else if now.Sub(departed.unusedSince) > tenantTrafficRetention {
			delete(ports.departed, vni)
			continue
		}
		ports.departed[vni], sums[vni] = departed, departed.Traffic
	}
	for vni, members := range ports.byVNI {
		for _, port := range members {
			sums[vni] = addTraffic(sums[vni], port.traffic.Traffic)
		}
	}
	for _, vni := range slices.Sorted(maps.Keys(sums)) {
		list = append(list, api.TenantTraffic{VNI: vni, Traffic: sums[vni]})
	}
	return list
}

// Diagnostics answers an operator's questions about the ports and links of a host.
type Diagnostics struct{ Host *Host }

// GetTraffic returns the counters of each rack.
func (diagnostics Diagnostics) GetTraffic(now fabric.Instant, request api.TrafficRequest) (report api.TrafficReport) {
	for index := range diagnostics.Host.racks {
		rack := &diagnostics.Host.racks[index]
		traffic := api.RackTraffic{Rack: rack.id, VMCount: rack.vms.hostedCount}
		for linkIndex := range rack.links {
			link := &rack.links[linkIndex]
			traffic.Links = append(traffic.Links, api.LinkTraffic{Switch: link.peer.RouterID, State: link.getState().String(), Traffic: link.traffic})
		}
		if request.HasTenantSegments {
			traffic.TenantSegments = rack.ports.listTenantTraffic(now)
		}
		report = append(report, traffic)
	}
	return report
}

func (diagnostics Diagnostics) findPort(name api.VMName) (*rack, *attachedPort) {
	rack := diagnostics.Host.racksByID[name.Rack]
	if rack == nil {
		return nil, nil
	}
	if port := rack.ports.byKey[name.GetKey()]; port != nil && port.key == name.GetKey() {
		return rack, port
	}
	return nil, nil
}

// GetPortStatus returns nil for a VM without a port. The result has no Carrier.
func (diagnostics Diagnostics) GetPortStatus(now fabric.Instant, name api.VMName) *api.PortStatus {
	_, port := diagnostics.findPort(name)
	if port == nil {
		return nil
	}
	traffic := &port.traffic
	status := &api.PortStatus{Traffic: traffic.Traffic, FramesUndelivered: traffic.undeliveredCount, ForeignMAC: traffic.foreignMAC}
	if traffic.lastFrameAt != 0 {
		status.LastFrameSeconds = new(now.Sub(traffic.lastFrameAt).Round(time.Millisecond).Seconds())
	}
	return status
}

// ProbeGuest makes the guest of an active port send a frame, and reports whether it has an IP for that.
func (diagnostics Diagnostics) ProbeGuest(now fabric.Instant, request api.GuestProbeRequest) (isProbed bool) {
	host := diagnostics.Host
	rack, port := diagnostics.findPort(request.VMName)
	if port == nil || rack.findOwnVM(port.key).activity != activityActive || port.backup != nil {
		return false
	}
	ips := port.listKnownIPs(rack.findOwnVM(port.key))
	targets := port.listProbeTargets(port.key.MAC)
	if traffic := &port.traffic; request.IP.IsUnicast() {
		if now >= traffic.probedUntil || len(traffic.probedIPs) >= maxProbedIPs {
			traffic.probedIPs = map[fabric.IP]fabric.Instant{}
		}
		if _, isKnown := traffic.probedIPs[request.IP]; !isKnown {
			traffic.probedIPs[request.IP] = 0
		}
		traffic.probedUntil = now.Add(answerTimeout)
		ips, targets = []fabric.IP{request.IP}, slices.DeleteFunc(slices.Clone(targets), func(target api.ProbeTarget) bool { return target.IP != request.IP })
	}
	host.prober.writeTargetProbes(port, targets, true)
	for _, ip := range ips {
		if host.prober.writeTargetProbes(port, []api.ProbeTarget{{MAC: port.key.MAC, IP: ip}}, true); ip.ToIPv4() != 0 {
			// A guest that has changed its MAC reads only a broadcast.
			host.frame = packet.AppendSelfProbe(host.frame[:0], &packet.ARP{SenderMAC: packet.GetRackMAC(rack.id), TargetIP: ip.ToIPv4()}, port.key.MAC)
			fabric.BroadcastMAC.AppendTo(host.frame[:0])
			host.bridge.writeToPort(port, host.frame)
		}
	}
	return len(ips) > 0
}

// GetAnswerTime returns when the guest has last sent a frame that answers request, or zero.
func (diagnostics Diagnostics) GetAnswerTime(request api.GuestProbeRequest) fabric.Instant {
	switch _, port := diagnostics.findPort(request.VMName); {
	case port == nil:
		return 0
	case request.IP.IsUnicast():
		return port.traffic.probedIPs[request.IP]
	default:
		return port.traffic.lastFrameAt
	}
}

// answerSizeProbe reports whether payload is a request of the switch at from.
func (diagnostics Diagnostics) answerSizeProbe(from fabric.Endpoint, payload []byte) bool {
	probe, isProbe := mtu.DecodeSizeProbe(payload)
	if !isProbe || probe.IsReply {
		return false
	}
	if _, link := diagnostics.Host.lag.findIngressLink(fabric.RackID(probe.Peer), from); link != nil {
		probe.IsReply = true
		probe.Send(diagnostics.Host.environment.Network, from, len(payload))
	}
	return true
}
