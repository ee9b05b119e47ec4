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

// portTraffic is what an operator sees of a port.
type portTraffic struct {
	api.Traffic
	undeliveredCount uint64
	lastFrameAt      fabric.Instant
	// foreignMAC is that of api.PortStatus.
	foreignMAC fabric.MAC
}

// recordSent follows each frame that the port's policy permits.
func (traffic *portTraffic) recordSent(now fabric.Instant, frame []byte) {
	traffic.CountSent(len(frame))
	traffic.lastFrameAt, traffic.foreignMAC = now, 0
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

// ProbeGuest makes the guest of an active port send a frame, and reports whether it knows an IP for that.
func (diagnostics Diagnostics) ProbeGuest(now fabric.Instant, name api.VMName) (isProbed bool) {
	host := diagnostics.Host
	rack, port := diagnostics.findPort(name)
	if port == nil {
		return false
	}
	owner := rack.findOwnVM(port.key)
	ip := cmp.Or(port.lastIP.ToIPv4(), owner.ip)
	if owner.activity != activityActive || port.backup != nil || ip == 0 && !port.lastIP.IsUnicast() {
		return false
	}
	if host.prober.probeOwner(now, port, owner); ip != 0 {
		// A guest that has changed its MAC reads only a broadcast.
		host.frame = packet.AppendSelfProbe(host.frame[:0], &packet.ARP{SenderMAC: packet.GetRackMAC(rack.id), TargetIP: ip}, port.key.MAC)
		fabric.BroadcastMAC.AppendTo(host.frame[:0])
		host.bridge.writeToPort(port, host.frame)
	}
	return true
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
