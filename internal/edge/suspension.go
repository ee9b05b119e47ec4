package edge

import (
	"errors"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
)

var errUnconfirmedRoutes = errors.New("no reflector answers, and routes are unacknowledged")

// updateSuspension follows the suspension of f's session. A suspended feed has no status, so nothing
// is sent to it or expected of it. Its subscriptions stay.
func (s *Switch) updateSuspension(now fabric.Instant, f *feed) {
	if f.connection.OwesResumption() {
		f.connection.SendResumption()
	}
	if f.isAbsent == f.connection.IsSuspended() {
		return
	}
	if f.isAbsent = f.connection.IsSuspended(); f.isAbsent {
		s.counters.Suspensions++
		s.logger.Info("session suspended", "reflector", f.RouterID)
		s.observer.ObserveDetection(now, node.Detection{Kind: node.SessionFailure, Peer: f.RouterID})
	}
	if f.hasStatus = f.isIntroduced && !f.isAbsent; f.hasStatus {
		s.sendAttachments(f)
	}
	s.selectFeeds(now)
}

// closeSuspendedFeeds discards the routes that wait in the connections. They may have been written
// after this switch was cut off.
func (s *Switch) closeSuspendedFeeds(now fabric.Instant) {
	for _, f := range s.feeds {
		if f.isAbsent {
			s.closeFeed(now, f, errUnconfirmedRoutes)
		}
	}
}
