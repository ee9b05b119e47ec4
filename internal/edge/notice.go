package edge

import (
	"slices"
	"time"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
	"bilvane.example/evpn/internal/packet"
)

// Without reflectors, every ingress would have to lose frames to a failed switch before it avoided that
// switch, and in a large fabric nearly every broadcast is its ingress's first. So a switch without a reachable
// set tests its siblings, and reports a failed one to all switches. They then use it only while it answers.

// noticeSpacing is the minimum time between two notices of one switch, each of which goes to every other.
const noticeSpacing = 500 * time.Millisecond

// failureNotices holds the siblings whose tunnels have failed, until a survey shows whose fault that is.
type failureNotices struct {
	suspects []*remote
	sentAt   fabric.Instant
}

// suspectSibling follows the failure of the tunnel to r.
func (s *Switch) suspectSibling(r *remote) {
	isSibling := slices.ContainsFunc(r.racks, func(rack *ethernetSegment) bool { return rack.link != nil })
	if isSibling && !s.topology.hasView() && !slices.Contains(s.notices.suspects, r) {
		s.notices.suspects = append(s.notices.suspects, r)
	}
}

// sendFailureNotice sends none from a switch that misses many others, or from a saturated host. Many switches
// would then send at once. The first sibling's notice makes those of the others unnecessary.
func (s *Switch) sendFailureNotice(now fabric.Instant) {
	n := &s.notices
	n.suspects = slices.DeleteFunc(n.suspects, func(r *remote) bool { return s.topology.hasView() || !r.isReachable || !r.tunnel.isFailed })
	if len(n.suspects) == 0 || s.survey.isRunning || s.survey.reach != reachTwoThirds || now.Sub(n.sentAt) < noticeSpacing || node.IsSaturated(s.device.Stall.Host, now) {
		return
	}
	n.sentAt = now
	s.device.Logger.Info("reporting a failed sibling", "switch", n.suspects[0].id)
	notice := packet.Packet{Kind: packet.KindFailureNotice, Sender: s.device.Config.RouterID, Suspect: n.suspects[0].id}
	for _, r := range s.topology.remoteList {
		if r.isReachable && r.endpoint.Port != 0 {
			s.device.SendPacket(node.LivenessChannel, r.endpoint, &notice)
		}
	}
	s.receiveFailureNotice(now, notice.Suspect)
}

// receiveFailureNotice changes the last known reachability, which the next reachable set replaces.
func (s *Switch) receiveFailureNotice(now fabric.Instant, suspect fabric.RouterID) {
	if t, r := &s.topology, s.topology.remotes.Get(suspect); r != nil && r.isReachable && !t.hasView() {
		t.reachable = fabric.SubtractSorted(t.reachable, []fabric.RouterID{suspect})
		s.setReachable(now, r, false)
	}
}
