package links

import (
	"cmp"
	"fmt"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
)

// DescribeSessions describes the BFD session of each rack link.
func (s *Set) DescribeSessions() (sessions []api.BFDSessionInfo) {
	for _, l := range s.list {
		sessions = append(sessions, api.BFDSessionInfo{
			Peer: fmt.Sprint("rack ", l.Rack), Address: l.Address, State: l.bfd.GetState().String(),
			Attachment: l.attachment.State.String(), IsDrained: s.IsLinkDrained(l),
		})
	}
	return sessions
}

// GetReason is empty if l is advertised as up, or is standby only because the whole switch is.
func (s *Set) GetReason(l *Link) api.ReasonKind {
	switch state := l.attachment.State; {
	case state == fabric.LinkDown:
		return api.ReasonLinkDown
	case l.isDrained:
		return api.ReasonLinkDrained
	case l.delay.isLate:
		return api.ReasonLinkSlow
	case l.isUnsent:
		return api.ReasonLinkDamped
	case state == fabric.LinkStandby && !s.isStandby():
		return api.ReasonLinkStandby
	}
	return ""
}

// DescribeSettings returns the settings that must be equal on every switch of the rack of l, or
// nothing if l is nil.
func (s *Set) DescribeSettings(l *Link) string {
	if l == nil {
		return ""
	}
	segments := ""
	for _, span := range l.Segments {
		segments += fmt.Sprintf(" %d-%d", span.First, span.Last)
	}
	return fmt.Sprintf("address_timeout %v, bfd_interval %v, segments%s", s.Config.AddressTimeout, s.Config.BFDInterval, cmp.Or(segments, " all"))
}
