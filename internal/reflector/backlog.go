package reflector

import (
	"slices"

	"bilvane.example/evpn/internal/bfd"
	"bilvane.example/evpn/internal/fabric"
)

// isMeshUnread reports whether changes that other reflectors sent well before requestedAt still wait in their
// streams, because this reflector is overloaded. A switch that has left a tenant segment or restarted may have had
// them from another feed, so an answer to its subscription would take it back to older locations.
func (r *Reflector) isMeshUnread(requestedAt fabric.Instant) bool {
	sentAt := requestedAt.Add(-bfd.DetectMultiplier * r.config.BFDInterval)
	return slices.ContainsFunc(r.mesh, func(p *peer) bool { return !p.isClosed && !p.isAbsent && p.HasUnreadStream(sentAt) })
}
