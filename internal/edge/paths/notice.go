package paths

import (
	"slices"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/edge/links"
)

// Without reflectors, every ingress would have to lose frames to a failed switch before it avoided that
// switch, and in a large fabric nearly every broadcast is its ingress's first. So a switch without a reachable
// set tests its siblings, and reports a failed one to all switches. They then use it only while it answers.

// noticeSpacing is the minimum time between two notices of one switch, each of which goes to every other.
const noticeSpacing = 500 * time.Millisecond

// failureNotices holds the siblings whose tunnels have failed, until an isolation check shows whose fault that is.
type failureNotices struct {
	selector *Selector
	suspects []*Remote
	sentAt   fabric.Instant
}

// suspectSibling follows the failure of the tunnel to r.
func (notices *failureNotices) suspectSibling(r *Remote) {
	isSibling := slices.ContainsFunc(r.racks, func(rack *Rack) bool { return rack.Link != nil })
	if isSibling && !notices.selector.topology.hasView && !slices.Contains(notices.suspects, r) {
		notices.suspects = append(notices.suspects, r)
	}
}

// sendFailureNotice sends none from a switch that misses many others, or from a saturated host. Many switches
// would then send at once. The first sibling's notice makes those of the others unnecessary.
func (notices *failureNotices) sendFailureNotice(now fabric.Instant) {
	s := notices.selector
	notices.suspects = slices.DeleteFunc(notices.suspects, func(r *Remote) bool { return s.topology.hasView || !r.IsReachable() || !r.tunnel.hasFailed() })
	if len(notices.suspects) == 0 || s.isolationCheck.isRunning || s.isolationCheck.reach != links.ReachTwoThirds || now.Sub(notices.sentAt) < noticeSpacing || node.IsSaturated(s.Stall.Host, now) {
		return
	}
	notices.sentAt = now
	s.Logger.Info("reporting a failed sibling", "switch", notices.suspects[0].ID)
	notice := packet.Packet{Kind: packet.KindFailureNotice, Sender: s.Config.RouterID, Suspect: notices.suspects[0].ID}
	for _, r := range s.topology.remoteList {
		if r.IsReachable() && r.Endpoint.Port != 0 {
			s.SendPacket(node.LivenessChannel, r.Endpoint, &notice)
		}
	}
	notices.receiveFailureNotice(now, notice.Suspect)
}

// receiveFailureNotice changes the last known reachability, which the next reachable set replaces.
func (notices *failureNotices) receiveFailureNotice(now fabric.Instant, suspect fabric.RouterID) {
	s := notices.selector
	if t, r := &s.topology, s.topology.remotes.Get(suspect); r != nil && r.IsReachable() && !t.hasView {
		t.unsettled = append(t.unsettled, suspect)
		s.topology.setReachable(now, r, false)
	}
}
