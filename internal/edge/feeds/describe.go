package feeds

import (
	"slices"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
)

func (f *feed) describeState() string {
	switch {
	case f.isSuspended:
		return "suspended"
	case !f.isUsable():
		return "connecting"
	case !f.status.IsServing:
		return "catching-up"
	case f.stage != stageSynchronized || !f.replica.IsSynchronized():
		return "syncing"
	}
	return "synchronized"
}

// DescribePeers describes the configured reflectors.
func (s *Set) DescribePeers(now fabric.Instant) (peers []api.PeerInfo) {
	for _, f := range s.list {
		info := api.PeerInfo{RouterID: f.RouterID, Address: f.Address, Role: "reflector", State: f.describeState(), IsActive: f.isActive}
		if f.isUsable() {
			f.connection.Describe(now, &info)
		}
		peers = append(peers, info)
	}
	return peers
}

// AddServiceReasons adds why no reflector serves the switch.
func (s *Set) AddServiceReasons(reasons *api.Reasons) {
	isCatchingUp := !s.HasTable && slices.ContainsFunc(s.list, func(f *feed) bool { return f.isUsable() })
	reasons.AddIf(isCatchingUp || s.IsServing && s.client.CountFills() > 0, api.Reason{Kind: api.ReasonCatchingUp})
	for _, f := range s.list {
		reasons.AddIf(isCatchingUp && !f.isUsable() && !f.replica.IsSkipped(), api.Reason{Kind: api.ReasonSourceAwaited, Peer: f.RouterID})
	}
	reasons.AddIf(!s.IsServing && !isCatchingUp, api.Reason{Kind: api.ReasonNoReflector})
}

// AddSessionReasons adds the sessions that are not synchronized.
func (s *Set) AddSessionReasons(reasons *api.Reasons) {
	for _, f := range s.list {
		reasons.AddSession(f.RouterID, f.describeState())
	}
}

// AddRouteReasons adds the routes that await an acknowledgement.
func (s *Set) AddRouteReasons(reasons *api.Reasons) {
	routeCount := len(s.advertiser.open)
	for _, sent := range s.advertiser.batches {
		routeCount += len(sent.routes)
	}
	reasons.AddIf(len(s.advertiser.open)+len(s.advertiser.batches) > 0, api.Reason{Kind: api.ReasonRoutesUnacknowledged, Count: routeCount})
}

// CountMalformed returns the malformed messages of the open sessions.
func (s *Set) CountMalformed() (count uint64) {
	for _, f := range s.list {
		if f.connection != nil {
			count += f.connection.Counters().Malformed
		}
	}
	return count
}
