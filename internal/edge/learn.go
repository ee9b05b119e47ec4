package edge

import (
	"cmp"
	"time"

	"bilvane.example/evpn/internal/edge/links"
	"bilvane.example/evpn/internal/edge/tenants"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/packet"
)

const (
	// datingMargin covers the variation of a link's delay between a frame and the answer to its probe.
	datingMargin = 500 * time.Microsecond
	// After freeReclaimCount confirmed reclaims of one address, each further one waits twice as long
	// as the last, up to maxReclaimDelay. The count ends after conflictLifetime without one.
	freeReclaimCount  = 3
	firstReclaimDelay = 250 * time.Millisecond
	maxReclaimDelay   = 8 * time.Second
	conflictLifetime  = time.Minute
)

// conflict counts how often a VM answered here although another rack had claimed its address. A
// migration resets it, so it backs off only a MAC that is alive in two racks.
type conflict struct {
	count     int
	lastAt    fabric.Instant
	otherRack fabric.RackID
}

func (c conflict) isDuplicate() bool { return c.count >= freeReclaimCount }

// getNextAt returns the earliest instant of the next reclaim.
func (c conflict) getNextAt() fabric.Instant {
	if !c.isDuplicate() {
		return 0
	}
	return c.lastAt.Add(min(firstReclaimDelay<<min(c.count-freeReclaimCount, 16), maxReclaimDelay))
}

func (s *Switch) countConflict(now fabric.Instant, key localKey, rival *fabric.Address) {
	c := s.learner.conflicts[key]
	if rival.Location() == fabric.NoRack || rival.Rack == key.rack || c.count == 0 && len(s.learner.conflicts) >= maxTasks {
		return
	}
	c.count, c.lastAt, c.otherRack = c.count+1, now, rival.Rack
	if s.learner.conflicts[key] = c; c.count == freeReclaimCount {
		s.device.Logger.Warn("duplicate address", "vni", key.VNI, "mac", key.MAC, "rack", key.rack, "other_rack", rival.Rack)
	}
}

// learnSource claims the sender of a frame if the table lacks this stay, or probes it if the frame
// proves too little. It returns the tenant segment.
func (s *Switch) learnSource(now fabric.Instant, l *links.Link, key fabric.Key, p *packet.Packet, arp *packet.ARP) *tenants.Segment {
	tenant := s.tenants.Join(now, key.VNI)
	record, _ := tenant.Get(key.MAC)
	var current *task
	if tenant.TaskCount > 0 {
		current = s.learner.tasks[localKey{key, l.Rack}]
	}
	_, isReply := packet.DecodeProbeMAC(packet.GetDestination(p.Frame))
	hasAddress := record.Location() == l.Rack && (arp.SenderIP == 0 || record.IP != 0)
	if hasAddress && (p.IsManaged || !isReply && !arp.IsGratuitous()) {
		if current != nil && current.purpose == purposeAge {
			s.endTask(current)
		}
		return tenant
	}
	seen := s.getPresence(now, l, p)
	switch announcement := p.Presence.Announcement; {
	case current != nil && current.purpose == purposeAdvertise && current.covers(&seen, announcement, arp):
		if current.announcement = cmp.Or(announcement, current.announcement); announcement != 0 {
			s.repeatVerdict(now, current)
		}
		return tenant
	case hasAddress && seen.isCoveredBy(record.Sequence) && (current == nil || current.purpose != purposeLearn || current.isFromFrame):
		s.confirmStay(now, l, tenant, current, &record, p)
		return tenant
	case current == nil && (s.tenants.RefuseStickyAddress(now, l, tenant, key.MAC) || !s.tenants.AdmitAddress(now, l, tenant, record.Location())):
		s.tenants.ReportFrameRefusal(l, p)
		return tenant
	}
	t, isNewStay := current, current == nil || current.purpose > purposeReclaim || p.Presence.Announcement != 0 && p.Presence.Announcement != current.announcement
	if isNewStay {
		if t = s.startTask(l, tenant, key, purposeLearn, 0); t == nil {
			return tenant
		}
		if t.announcement, t.isFromFrame = p.Presence.Announcement, true; current != nil {
			t.ip, t.hasLostReplies, t.isFromFrame = current.ip, current.hasLostReplies, current.isFromFrame || current.purpose != purposeLearn
		}
	}
	hadIP := t.ip != 0
	t.senderIP = cmp.Or(arp.SenderIP, t.senderIP)
	t.ip = cmp.Or(t.senderIP, record.IP, t.ip, packet.GetSourceIP(p.Frame))
	s.noteRecord(now, t, &record)
	shortfall := t.getShortfall(&seen, &record)
	canClaim := !p.IsManaged && s.device.IsOnline && seen.seenAt != 0 && record.Sequence < fabric.MaxSequence
	switch ip := cmp.Or(t.senderIP, record.IP); {
	case canClaim && shortfall <= 0 && (ip != 0 || t.mayClaimWithoutIP(isReply)):
		s.claimAddress(now, t, &seen, &record, ip)
	case !isNewStay && (hadIP || t.ip == 0) && (!isReply || !canClaim):
		// The next round is scheduled.
	case s.startLookup(now, t):
	case canClaim && shortfall > 0:
		t.round, t.isAwaitingClock = 0, true
		s.schedule(t, now.Add(min(shortfall, links.MaxPresenceAge)+datingMargin))
	default:
		t.round = 0
		s.runProbeTask(now, t)
	}
	return tenant
}

// covers reports whether the route that t advertises makes another for the same frame unnecessary.
func (t *task) covers(seen *presence, announcement uint32, arp *packet.ARP) bool {
	isSameStay := announcement != 0 && announcement == t.announcement || seen.isCoveredBy(t.record.Sequence)
	return !t.record.IsWithdrawn() && (t.isManaged || isSameStay && (arp.SenderIP == 0 || t.record.IP != 0))
}

// mayClaimWithoutIP is false while a record that has the VM's IP may be on its way, and while the
// source of its IPv4 packets, which may be another host's, awaits the first answer to a probe.
func (t *task) mayClaimWithoutIP(isReply bool) bool {
	return isReply || t.segment.IsComplete() && (t.ip == 0 || t.round > 1)
}

// claimAddress advertises the VM of t under the latest time at which seen proves it here.
func (s *Switch) claimAddress(now fabric.Instant, t *task, seen *presence, record *fabric.Address, ip fabric.IPv4) {
	if fabric.Timestamp(record.Sequence) < seen.getArrival() {
		// The other stay ended before this one began.
		delete(s.learner.conflicts, t.localKey)
	} else if resumeAt := s.getReclaimTime(t); now < resumeAt {
		t.round = 0
		s.schedule(t, resumeAt)
		return
	} else {
		s.countConflict(now, t.localKey, record)
	}
	sequence := max(fabric.Sequence(seen.seenAt), record.Sequence+1)
	s.advertiseStay(now, t.link, t.segment, &fabric.Address{Key: t.Key, Sequence: sequence, Rack: t.rack, IP: ip}, t.announcement)
}

// confirmStay handles a frame of a VM whose stay is in the table. Its rack gets the verdict on a new stay
// only after an acknowledgement, so the record, which may be a sibling's, is advertised again.
func (s *Switch) confirmStay(now fabric.Instant, l *links.Link, tenant *tenants.Segment, current *task, record *fabric.Address, p *packet.Packet) {
	if current != nil && current.purpose != purposeAdvertise {
		s.endTask(current)
	}
	switch announcement := p.Presence.Announcement; {
	case announcement == 0 || !s.device.IsOnline:
	case p.IsRepeat:
		s.acceptAnnouncement(l, record.Key, announcement)
	case p.Kind == packet.KindLinkFrame && packet.GetDestination(p.Frame).IsMulticast():
		s.advertiseStay(now, l, tenant, record, announcement)
	}
}

func (s *Switch) advertiseStay(now fabric.Instant, l *links.Link, tenant *tenants.Segment, record *fabric.Address, announcement uint32) {
	s.device.Observer.ObserveConfirmation(now, record.Key, l.Rack)
	s.advertise(now, l, tenant, record, false)
	if t := s.learner.tasks[localKey{record.Key, l.Rack}]; t != nil && t.purpose == purposeAdvertise {
		t.announcement = announcement
	} else if t != nil {
		// The address is frozen.
		s.endTask(t)
	}
}

// acceptAnnouncement ends the retries of an unmanaged VM's announcement, unless its number is zero.
func (s *Switch) acceptAnnouncement(l *links.Link, key fabric.Key, announcement uint32) {
	if announcement != 0 {
		s.links.QueueVerdict(l, packet.Verdict{Key: key, Sequence: fabric.Sequence(announcement), IsAccepted: true})
	}
}

// startReclaim probes a VM whose address has left the rack of l.
func (s *Switch) startReclaim(now fabric.Instant, l *links.Link, tenant *tenants.Segment, key fabric.Key, ip fabric.IPv4) {
	if current := s.learner.tasks[localKey{key, l.Rack}]; !l.IsWorking() || current != nil && current.purpose != purposeAge && current.purpose != purposeReclaim {
		// A rack that has lost its links announces its VMs again, and any other task ends in a probe.
		return
	}
	if t := s.startTask(l, tenant, key, purposeReclaim, ip); t != nil {
		s.schedule(t, max(s.learner.budget.reserve(now), s.getReclaimTime(t)))
	}
}

func (s *Switch) getReclaimTime(t *task) fabric.Instant {
	if record, _ := t.segment.Get(t.MAC); record.Location() == fabric.NoRack {
		return 0
	}
	return s.learner.conflicts[t.localKey].getNextAt()
}

// reviewTasks resumes the tasks that have waited for record: for its IP, or for the end of a conflict.
// It also ends an advertisement that record has replaced.
func (s *Switch) reviewTasks(now fabric.Instant, record *fabric.Address) {
	for _, l := range s.links.List() {
		t := s.learner.tasks[localKey{record.Key, l.Rack}]
		switch {
		case t == nil:
		case t.purpose == purposeAdvertise && !t.record.IsWithdrawn() && record.Location() != l.Rack && record.Supersedes(&t.record):
			// The acknowledgement may wait for a disk, and the VM may have come back meanwhile.
			s.endTask(t)
			s.startReclaim(now, l, t.segment, t.Key, t.ip)
		case t.purpose == purposeAdvertise && record.Sequence == t.record.Sequence:
			s.rememberRoute(t)
		case t.purpose > purposeReclaim:
		case t.ip == 0 && record.IP != 0:
			t.ip, t.round = record.IP, 0
			s.startProbing(now, t)
		case record.IsWithdrawn() && t.round == 0 && !t.isAwaitingClock:
			s.schedule(t, now)
		}
	}
}

func (s *Switch) receiveAnnouncements(now fabric.Instant, l *links.Link, p *packet.Packet) {
	isCurrent := s.links.AreAnnouncementsCurrent(now, l, &p.Presence)
	for index := range p.Announcements {
		switch announcement := &p.Announcements[index]; {
		case announcement.IsQuery:
			s.tenants.AnswerQuery(now, l, announcement.Key)
		case !s.links.AdmitSegment(now, l, announcement.VNI):
			s.tenants.ReportRefusal(l, announcement.Key)
		case isCurrent && s.device.IsOnline:
			s.receiveAnnouncement(now, l, announcement)
		default:
			s.deferAnnouncement(now, l, announcement)
		}
	}
}

// receiveAnnouncement advertises a managed VM under the number that travels with it. A late
// announcement is harmless, because that number is below every later location's.
func (s *Switch) receiveAnnouncement(now fabric.Instant, l *links.Link, announcement *packet.Announcement) {
	local := localKey{announcement.Key, l.Rack}
	s.device.Observer.ObserveConfirmation(now, local.Key, l.Rack)
	tenant, current := s.tenants.Join(now, local.VNI), s.learner.tasks[local]
	claim := fabric.Address{Key: local.Key, Sequence: announcement.Sequence, Rack: l.Rack, IP: announcement.IP}
	if announcement.IsDeleted {
		claim.Withdraw(s.device.Clock.Read(now), false)
	}
	record, isKnown := tenant.Get(local.MAC)
	claim.Mobility = record.Mobility
	switch {
	case !claim.IsWithdrawn() && s.tenants.RefuseStickyAddress(now, l, tenant, claim.MAC):
	case current == nil && !claim.IsWithdrawn() && !s.tenants.AdmitAddress(now, l, tenant, record.Location()):
		s.tenants.ReportRefusal(l, claim.Key)
	case current != nil && current.purpose == purposeAdvertise && current.isManaged && current.record.Sequence >= claim.Sequence && !record.Supersedes(&claim):
		s.repeatVerdict(now, current)
	case isKnown && record.Supersedes(&claim):
		s.rejectAnnouncement(now, l, current, &claim, &record)
	case !isKnown && announcement.MayHaveExpired:
		// This switch may have collected a tombstone of that number which other nodes still hold.
		s.links.QueueVerdict(l, packet.Verdict{Key: claim.Key, Sequence: claim.Sequence, WinningSequence: claim.Sequence})
	case current != nil && current.purpose == purposeAge && !claim.Supersedes(&record) && current.round > 0:
		// This answers the probe. If the rack does await a verdict, it announces again.
		s.endTask(current)
	default:
		if claim.Sequence > record.Sequence+1 {
			delete(s.learner.conflicts, local)
		}
		s.advertise(now, l, tenant, &claim, true)
	}
}

// deferAnnouncement probes the VM once there is a reflector. The rack stops announcing at the verdict
// of any sibling, whose reflectors may be in another component.
func (s *Switch) deferAnnouncement(now fabric.Instant, l *links.Link, announcement *packet.Announcement) {
	if announcement.IsDeleted || s.learner.tasks[localKey{announcement.Key, l.Rack}] != nil {
		return
	}
	tenant := s.tenants.Join(now, announcement.VNI)
	if record, _ := tenant.Get(announcement.MAC); record.Sequence < announcement.Sequence && s.tenants.AdmitAddress(now, l, tenant, record.Location()) {
		if t := s.startTask(l, tenant, announcement.Key, purposeLearn, announcement.IP); t != nil {
			s.schedule(t, now)
		}
	}
}

// rejectAnnouncement tells the rack the winning number, so that it goes above it if it has the VM.
func (s *Switch) rejectAnnouncement(now fabric.Instant, l *links.Link, current *task, claim, winner *fabric.Address) {
	local := localKey{claim.Key, l.Rack}
	if !claim.IsWithdrawn() {
		if winner.Location() != fabric.NoRack && now < s.learner.conflicts[local].getNextAt() {
			return
		}
		if current != nil && current.purpose <= purposeReclaim && current.round > 0 {
			s.countConflict(now, local, winner)
			s.endTask(current)
		}
	}
	s.links.QueueVerdict(l, packet.Verdict{Key: claim.Key, Sequence: claim.Sequence, WinningSequence: winner.Sequence})
}
