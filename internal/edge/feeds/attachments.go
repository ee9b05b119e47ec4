package feeds

import (
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
)

// receiveAttachments takes the switch's own records last, because their successors depend on those of the siblings.
func (s *Set) receiveAttachments(now fabric.Instant, records []fabric.Attachment) {
	for index := range records {
		if record := &records[index]; record.Switch != s.Config.RouterID {
			s.paths.ApplyAttachment(now, record)
		}
	}
	for index := range records {
		record := &records[index]
		if record.Switch != s.Config.RouterID {
			continue
		}
		if l := s.links.Find(record.Rack); l == nil {
			s.AdvertiseRemoval(now, *record)
		} else {
			s.links.SupersedeAttachment(now, l, record)
		}
	}
}

// AdvertiseAttachments sends records of the switch's own links to every reflector.
func (s *Set) AdvertiseAttachments(records []fabric.Attachment) {
	for _, f := range s.list {
		if len(records) > 0 && f.isUsable() {
			f.connection.Send(&wire.Attachments{Records: records})
		}
	}
}

// AdvertiseRemoval supersedes stale, this switch's record of a link that it no longer has.
func (s *Set) AdvertiseRemoval(now fabric.Instant, stale fabric.Attachment) {
	removal := stale
	if !stale.IsRemoved {
		removal = s.paths.MakeRemoval(stale)
		for _, f := range s.list {
			if f.connection != nil && f.connection.IsStarted() {
				f.connection.Send(&wire.Attachments{Records: []fabric.Attachment{removal}})
			}
		}
	}
	s.paths.ApplyAttachment(now, &removal)
}

func (s *Set) sendAttachments(f *feed) {
	f.connection.Send(&wire.Attachments{Records: s.links.ListAnnounced()})
}

// requestAttachments omits the request at the first Status if a serving reflector has answered the one that opened the session.
func (s *Set) requestAttachments(f *feed) {
	if f.stage != stageOpening || !f.staleLinks.hasBegunComparison() {
		f.connection.Send(&wire.AttachmentRequest{Digests: s.paths.GetDigests()})
	}
}

// uploadOrphanedAttachments restores what no disk holds, and no node may write again: the links of a VTEP that has left the
// gateway's configuration, and the marks of an expired rack whose switches have stopped. Only these records hide their addresses.
func (s *Set) uploadOrphanedAttachments(f *feed) {
	if records := append(s.paths.ListThirdPartyAttachments(), s.selectForeignMarks(s.paths.ListExpiredAttachments())...); len(records) > 0 {
		f.connection.Send(&wire.Attachments{Records: records})
	}
}
