package edge

import (
	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/edge/device"
	"bilvane.example/evpn/internal/edge/links"
	"bilvane.example/evpn/internal/edge/paths"
	"bilvane.example/evpn/internal/link/mtu"
)

// maxOpenSizeProbes bounds the probes of operators that await a reply.
const maxOpenSizeProbes = 256

// SizeProber exchanges mtu.SizeProbe datagrams with racks and other switches. They influence no path.
type SizeProber struct {
	device *device.Device
	links  *links.Set
	paths  *paths.Selector
	// isAnswered has each ID from SendProbe until EndProbe.
	isAnswered map[uint64]bool
}

// SendProbe sends a datagram of length bytes to the peer of request. A repetition has the same id.
func (prober *SizeProber) SendProbe(request api.SizeProbeRequest, id uint64, length int) error {
	if limit := mtu.GetGuestMTU(prober.device.Config.UnderlayMTU); request.Size < 1 || request.Size > limit {
		return api.Errorf(api.CodeInvalid, "size is %d, expected 1 to %d, the guest MTU that underlay_mtu permits", request.Size, limit)
	}
	probe := mtu.SizeProbe{Peer: uint32(prober.device.Config.RouterID), ID: id}
	var to fabric.Endpoint
	if link := prober.links.Find(request.Rack); link != nil {
		probe.Peer, to = uint32(request.Rack), link.Address
	} else if remote := prober.paths.FindRemote(request.Switch); remote != nil && request.Rack == fabric.NoRack {
		to = remote.Endpoint
	}
	isAnswered, isOpen := prober.isAnswered[id]
	switch {
	case to.Port == 0:
		return api.Errorf(api.CodeInvalid, "rack is %d and switch is %v, expected a rack of this switch, or another switch of the fabric", request.Rack, request.Switch)
	case !isOpen && len(prober.isAnswered) >= maxOpenSizeProbes:
		return api.Errorf(api.CodeBusy, "%d size probes are already open: try again later", maxOpenSizeProbes)
	case prober.isAnswered == nil:
		prober.isAnswered = map[uint64]bool{}
	}
	prober.isAnswered[id] = isAnswered
	probe.Send(prober.device.Network, to, length)
	return nil
}

// IsAnswered reports whether the probe with id has returned.
func (prober *SizeProber) IsAnswered(id uint64) bool { return prober.isAnswered[id] }

// EndProbe forgets id.
func (prober *SizeProber) EndProbe(id uint64) { delete(prober.isAnswered, id) }

// receiveDatagram reports whether payload is a reply, or a request of a known switch.
func (prober *SizeProber) receiveDatagram(from fabric.Endpoint, payload []byte) bool {
	probe, isProbe := mtu.DecodeSizeProbe(payload)
	if isProbe && probe.IsReply {
		if _, isOpen := prober.isAnswered[probe.ID]; isOpen {
			prober.isAnswered[probe.ID] = true
		}
		return true
	}
	if sender := prober.paths.FindRemote(fabric.RouterID(probe.Peer)); !isProbe || sender == nil || sender.Endpoint != from {
		return false
	}
	mtu.SizeProbe{IsReply: true, Peer: uint32(prober.device.Config.RouterID), ID: probe.ID}.Send(prober.device.Network, from, len(payload))
	return true
}
