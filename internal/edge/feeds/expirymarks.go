package feeds

import (
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/edge/paths"
)

// expiryMarks has the marked attachments that are in the record log. Until the first table, they are those of the previous process.
type expiryMarks struct {
	logged []fabric.Attachment
	// version is the result of GetExpiryVersion for logged, if isCurrent.
	version   uint32
	isCurrent bool
}

// SetExpiryMarks precedes the first session.
func (s *Set) SetExpiryMarks(records []fabric.Attachment) { s.marks.logged = records }

// LogExpiryMarks follows the racks that have expired or returned.
func (s *Set) LogExpiryMarks() {
	marks, version := &s.marks, s.paths.GetExpiryVersion()
	if s.RecordLog == nil || !s.HasTable || marks.isCurrent && marks.version == version {
		return
	}
	current, ended := s.paths.ListExpiredAttachments(), map[paths.LinkID]fabric.Attachment{}
	for _, record := range marks.logged {
		ended[paths.LinkID{Rack: record.Rack, Switch: record.Switch}] = record
	}
	for index, record := range current {
		link := paths.LinkID{Rack: record.Rack, Switch: record.Switch}
		if ended[link] != record {
			s.RecordLog.AppendAttachment(&current[index])
		}
		delete(ended, link)
	}
	for _, record := range ended {
		record.IsExpired = false
		s.RecordLog.AppendAttachment(&record)
	}
	*marks = expiryMarks{current, version, true}
}

// uploadLoggedMarks gives the reflector of f the marks of the previous process, which it takes only for a link without a record.
func (s *Set) uploadLoggedMarks(f *feed) {
	if marks := s.selectForeignMarks(s.marks.logged); !s.HasTable && len(marks) > 0 {
		f.connection.Send(&wire.Attachments{Records: marks})
	}
}

// selectForeignMarks returns those of marks that other switches have written.
func (s *Set) selectForeignMarks(marks []fabric.Attachment) []fabric.Attachment {
	return slices.DeleteFunc(slices.Clone(marks), func(mark fabric.Attachment) bool { return mark.Switch == s.Config.RouterID })
}

// inheritLoggedMarks precedes each session. The first record of a link is its rack's latest, so one without the mark would end the expiry.
// Any later record of a reflector outranks the mark, whose sequence number precedes the start.
func (s *Set) inheritLoggedMarks(now fabric.Instant) {
	for index := 0; index < len(s.marks.logged) && !s.HasTable; index++ {
		if l := s.links.Find(s.marks.logged[index].Rack); l != nil {
			s.links.SupersedeAttachment(now, l, &s.marks.logged[index])
		}
	}
}
