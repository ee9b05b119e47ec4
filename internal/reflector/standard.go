package reflector

import (
	"errors"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/bgp"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/interop/gateway"
	"bilvane.example/evpn/internal/interop/rib"
	"bilvane.example/evpn/internal/link/session"
)

// A standard speaker has no BFD and takes no part in the versioned table. Its peer is never
// started, and its routes are in a separate RIB.

var errSessionReplaced = errors.New("the speaker has restarted gracefully, and opened another session")

func (r *Reflector) startStandardService() {
	settings := rib.Config{
		RouterID: r.config.RouterID, MaxPathsPerPeer: r.config.Limits.PathsPerSpeaker, Logger: r.logger,
		FilterTargets: map[bgp.ExtendedCommunity]bool{},
		ClosePeer: func(now fabric.Instant, connection node.ConnectionID, notification *bgp.Notification) {
			p := r.byConnection[connection]
			cause := errSessionReplaced
			if p.Close(notification); notification != nil {
				cause = notification
			}
			r.closePeer(now, p, cause)
		},
	}
	for _, filter := range r.config.Filters {
		for _, target := range filter.ListRouteTargets(r.config.ASN) {
			settings.FilterTargets[bgp.ExtendedCommunity(target)] = true
		}
	}
	if r.config.Gateway != nil {
		r.gateway = &gatewayLink{reflector: r}
		settings.OnPathChange = func(change rib.PathChange) { r.gateway.HandlePathChange(change) }
	}
	if r.standard = rib.New(settings, r.network); r.gateway != nil {
		r.gateway.Gateway = gateway.New(&r.config, r.gateway, r.standard, r.logger)
	}
}

func (p *peer) isStandard() bool { return p.id != 0 && p.Peer().Capability == nil }

func (p *peer) addStandardPeer(now fabric.Instant) {
	r := p.reflector
	description := rib.Peer{Connection: p.Connection, RouterID: p.id, Address: p.remote.IP, Capabilities: p.Peer().Standard}
	if targets := r.config.GetRouteTargets(p.id, p.remote.IP); targets != nil {
		description.RouteTargets = make([]bgp.ExtendedCommunity, len(targets))
		for index, target := range targets {
			description.RouteTargets[index] = bgp.ExtendedCommunity(target)
		}
	}
	p.standardSince = now
	if err := r.standard.AddPeer(now, description); err != nil {
		notification, _ := errors.AsType[*bgp.Notification](err)
		p.Close(notification)
		r.closePeer(now, p, err)
		return
	}
	r.gateway.noteSession()
	r.logger.Info("session with a standard speaker established", "peer", p.id, "remote", p.remote)
}

// HandleStandardMessage implements session.StandardHandler.
func (p *peer) HandleStandardMessage(now fabric.Instant, messageType bgp.MessageType, body []byte) error {
	return p.reflector.standard.HandleMessage(now, p.Connection, messageType, body)
}

func (p *peer) removeStandardPeer(now fabric.Instant, cause error) {
	r := p.reflector
	sent, _ := errors.AsType[*bgp.Notification](cause)
	notification := sent.ConvertToHardReset()
	if received, isReceived := errors.AsType[*session.PeerError](cause); isReceived {
		notification = received.Notification
	}
	r.standard.RemovePeer(now, p.Connection, notification)
	r.gateway.noteSession()
	r.logger.Info("session with a standard speaker closed", "peer", p.id, "cause", cause)
}

func (r *Reflector) appendStandardPeers(now fabric.Instant, peers []api.PeerInfo) []api.PeerInfo {
	for _, p := range r.connections {
		if p.isClosed || !p.isStandard() {
			continue
		}
		info := api.PeerInfo{Role: api.StandardRole, State: "syncing", IsActive: true}
		if r.standard.GetPeerStatus(p.Connection).IsSynchronized {
			info.State = "synchronized"
		}
		info.IsReceiving = r.standard.GetSourceSession(now, p.id).State != rib.SourceSynchronized
		p.Describe(now, &info)
		info.Address, info.BFD, info.UptimeSeconds = p.remote, "none", now.Sub(p.standardSince).Seconds()
		peers = append(peers, info)
	}
	return peers
}
