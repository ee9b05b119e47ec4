package feeds

import (
	"errors"
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/core/node"
)

// maxDeferredInput bounds the input of one session that waits for the end of an isolation.
const maxDeferredInput = 1 << 20

var errDeferredInput = errors.New("a session has delivered more than 1 MiB to a switch that is cut off")

// updateOnline ends the lease epoch when no reflector exchanges packets with the switch. It precedes the
// handling of each BFD packet, so no route of that epoch gets a token from after the interruption.
func (s *Set) updateOnline(now fabric.Instant) {
	wasOnline := s.IsOnline
	s.IsOnline, s.IsAnswered = false, false
	for _, f := range s.list {
		s.IsAnswered = s.IsAnswered || f.contact.IsAnswered(s.Config.BFDInterval) || f.connection != nil && f.connection.Lease.IsAnswered(now)
		if s.IsLearning && f.isUsable() && f.connection.Lease.HasRecentExchange(now) {
			s.IsOnline, s.ExchangedAt = true, max(s.ExchangedAt, f.connection.Lease.GetExchangeTime())
		}
	}
	if s.IsOnline && !wasOnline {
		s.origin.ResumeTasks(now)
	} else if wasOnline && !s.IsOnline {
		s.leaseEpoch++
		for _, f := range s.list {
			if f.connection != nil {
				f.connection.Lease.SetEpoch(s.leaseEpoch)
			}
		}
		s.advertiser.abandonAdvertisements(now)
	}
}

// sendRoutes sends routes, an Addresses or Bindings of the current epoch, behind their lease.
func (f *feed) sendRoutes(routes wire.Message, isStandby bool) {
	f.connection.Send(f.connection.Lease.GetMessage(isStandby))
	f.connection.Send(routes)
}

// hasRecentExchange counts the OPEN exchange too, so that a new session does not wait for BFD.
func (f *feed) hasRecentExchange(now fabric.Instant) bool {
	return f.connection.Lease.HasRecentExchange(now) || f.connection.Lease.IsRecent(now, f.openedAt)
}

// receiveStream applies the input of f, unless the switch is cut off. A stream can still deliver in one
// direction then, and the table must stay as it is until the reflector answers.
func (s *Set) receiveStream(now fabric.Instant, f *feed, data []byte) {
	s.updateOnline(now)
	// A starting switch needs no lease, and its BFD is late on a saturated host. So it defers nothing before the loss of every session.
	mayDefer := s.IsLearning || f.isSuspended && !slices.ContainsFunc(s.list, (*feed).isUsable)
	isCutOff := mayDefer && !s.IsOnline && f.connection.IsStarted() && !f.hasRecentExchange(now)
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

// updateSuspension follows the suspension of f's session. Nothing
// is sent to a suspended feed or expected of it. Its subscriptions stay.
func (s *Set) updateSuspension(now fabric.Instant, f *feed) {
	if f.connection.OwesResumption() {
		f.connection.SendResumption()
	}
	if f.isSuspended == f.connection.IsSuspended() {
		return
	}
	if f.isSuspended = f.connection.IsSuspended(); f.isSuspended {
		s.Counters.Suspensions++
		s.Logger.Info("session suspended", "reflector", f.RouterID)
		s.Observer.ObserveDetection(now, node.Detection{Kind: node.SessionFailure, Peer: f.RouterID})
	}
	f.replica.SetSuspended(f.isSuspended)
	if f.isUsable() {
		s.sendAttachments(f)
	}
	s.selectFeeds(now)
}
