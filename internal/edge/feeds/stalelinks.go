package feeds

import (
	"maps"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/timing"
	"bilvane.example/evpn/internal/edge/paths"
)

// No disk holds attachments. So after a restart of every reflector, only the other switches know a link that its own switch has
// dropped meanwhile, and nobody writes its removal. A switch that a reflector hears has sent all its links, so any other is gone.

// staleLinkDelay lets a switch's attachments cross the mesh, if they have taken another path than the report that it is heard.
const staleLinkDelay = timing.PropagationTime

// staleLinks holds the links that this switch knows and one serving reflector lacks.
type staleLinks struct {
	// heardSince is zero while that reflector does not hear the link's switch.
	heardSince map[paths.LinkID]fabric.Instant
	// isComparing means that the reflector's records of those links may still follow.
	isComparing bool
}

// beginComparison takes the links of the groups whose records the reflector is about to send.
func (stale *staleLinks) beginComparison(links []paths.LinkID) {
	stale.heardSince, stale.isComparing = make(map[paths.LinkID]fabric.Instant, len(links)), true
	for _, link := range links {
		stale.heardSince[link] = 0
	}
}

func (stale *staleLinks) hasBegunComparison() bool { return stale.heardSince != nil }

// recordAttachments follows records from the reflector.
func (stale *staleLinks) recordAttachments(records []fabric.Attachment) {
	for index := 0; index < len(records) && len(stale.heardSince) > 0; index++ {
		delete(stale.heardSince, paths.LinkID{Rack: records[index].Rack, Switch: records[index].Switch})
	}
}

func (stale *staleLinks) endComparison() {
	// A map keeps its largest size.
	stale.heardSince, stale.isComparing = maps.Collect(maps.All(stale.heardSince)), false
}

// takeGone returns the links whose switch has been in heard, which is sorted, for staleLinkDelay.
func (stale *staleLinks) takeGone(now fabric.Instant, heard []fabric.RouterID) (gone []paths.LinkID) {
	if stale.isComparing {
		return nil
	}
	for link, since := range stale.heardSince {
		switch {
		case !fabric.ContainsSorted(heard, link.Switch):
			stale.heardSince[link] = 0
		case since == 0:
			stale.heardSince[link] = now
		case now.Sub(since) >= staleLinkDelay:
			gone = append(gone, link)
			delete(stale.heardSince, link)
		}
	}
	return gone
}

// forgetStaleLinks restarts the delay unless the stream of f is current.
func (s *Set) forgetStaleLinks(now fabric.Instant, f *feed) {
	if len(f.staleLinks.heardSince) == 0 {
		return
	}
	heard := f.heard
	if !s.IsOnline || !f.isUsable() || f.connection.IsLagging() {
		heard = nil
	}
	s.paths.ForgetLinks(now, f.staleLinks.takeGone(now, heard))
}
