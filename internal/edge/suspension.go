package edge

import (
	"errors"
	"slices"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
)

const (
	// cutOffIntervals is the length of a suspension, in BFD intervals, after which a switch without
	// another reflector defers the session's input, up to maxDeferredInput bytes.
	cutOffIntervals  = 4
	maxDeferredInput = 1 << 20
	// maxSilenceIntervals is the silence of every reflector, in BFD intervals, after which a switch acts as cut off.
	maxSilenceIntervals = 7
)

var (
	errUnconfirmedRoutes = errors.New("no reflector answers, and routes are unacknowledged")
	errDeferredInput     = errors.New("a suspended session has delivered more than 1 MiB")
)

// updateOnline stops new routes while no reflector exchanges packets with the switch. A saturated host postpones the suspension
// of their sessions, which saves work, but must not let a switch that is cut off originate routes.
func (s *Switch) updateOnline(now fabric.Instant) {
	wasOnline := s.isOnline
	s.isOnline = s.hasReflector && s.hasRecentExchange(now)
	if s.isOnline && !wasOnline {
		s.advertiser.hasAbandonedRoutes = false
		s.resumeTasks(now)
	} else if wasOnline && !s.isOnline && s.hasReflector && s.advertiser.hasUnacknowledgedRoutes() && node.IsSaturated(s.stall.Host, now) {
		s.advertiser.hasAbandonedRoutes = true
		s.abandonAdvertisements(now)
	}
}

func (s *Switch) hasRecentExchange(now fabric.Instant) bool {
	return slices.ContainsFunc(s.feeds, func(f *feed) bool {
		return f.hasStatus && f.connection.GetInterruption(now) < maxSilenceIntervals*s.config.BFDInterval
	})
}

// receiveStream applies the input of f, unless the switch is cut off. A stream can still deliver in one
// direction then, and the table must stay as it is until the reflector answers.
func (s *Switch) receiveStream(now fabric.Instant, f *feed, data []byte) {
	isCutOff := !s.hasReflector && f.connection.IsSilent() && now.Sub(f.connection.GetSuspendedAt(now)) >= cutOffIntervals*s.config.BFDInterval ||
		s.hasTable && f.connection.IsUnheard() && !s.hasRecentExchange(now)
	if isCutOff || len(f.deferredInput) > 0 {
		data = append(f.deferredInput, data...)
	}
	switch {
	case !isCutOff:
		f.deferredInput = nil
		s.checkError(now, f, f.connection.ReceiveStream(now, data, f))
	case len(data) > maxDeferredInput:
		s.closeFeed(now, f, errDeferredInput)
	default:
		f.deferredInput = data
	}
}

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
	s.advertiser.hasAbandonedRoutes = false
	for _, f := range s.feeds {
		if f.isAbsent {
			s.closeFeed(now, f, errUnconfirmedRoutes)
		}
	}
}
