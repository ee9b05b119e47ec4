package edge

import (
	"cmp"
	"slices"
	"time"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/packet"
)

const (
	// announcementPeriod covers the rounds in which a hypervisor announces one migration.
	announcementPeriod = time.Second
	// lastRoundAge lies between the last two of those rounds, at 450 ms and 800 ms.
	lastRoundAge = 600 * time.Millisecond
	// minRestartAge is the age from which a probe that a migration has invalidated is replaced without
	// waiting for its answer.
	minRestartAge = 20 * time.Millisecond
	// maxSiblingClockError is the margin by which a sibling must have received an announcement before a
	// number was taken, for that number to stay valid.
	maxSiblingClockError = 20 * time.Millisecond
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
		s.logger.Warn("duplicate address", "vni", key.VNI, "mac", key.MAC, "rack", key.rack, "other_rack", rival.Rack)
	}
}

// learnSource starts to probe the sender of a frame if the table has it elsewhere, and returns its
// tenant segment. The frame itself claims nothing: it may have waited in a socket for any time.
func (s *Switch) learnSource(now fabric.Instant, l *link, key fabric.Key, p *packet.Packet, arp *packet.ARP) *segment {
	tenant := s.join(now, key.VNI)
	record, _ := tenant.Get(key.MAC)
	local, isMigration := localKey{key, l.Rack}, arp.Operation == packet.RARPRequest
	var current *task
	if tenant.taskCount > 0 {
		current = s.learner.tasks[local]
	}
	if record.Location() == l.Rack && !s.isReturn(now, &record, p, arp) && (arp.SenderIP == 0 || record.IP != 0) {
		if current != nil && current.purpose == purposeAge {
			s.endTask(current)
		}
		return tenant
	}
	if isMigration {
		delete(s.learner.conflicts, local)
	}
	ip := cmp.Or(arp.SenderIP, record.IP, packet.GetSourceIP(p.Frame))
	if current != nil {
		if p.Kind == packet.KindProbeRelay && current.purpose == purposeLearn && current.ip == ip && ip != 0 && current.round > 0 && current.round <= 2 {
			// A relayed announcement entitles no number, so a new probe would only discard the outstanding answer.
			numberedAt := min(fabric.Timestamp(current.sequence), s.clock.Read(now).Add(current.startedAt.Sub(now)))
			if isMigration && p.ReceivedAt >= numberedAt.Add(-maxSiblingClockError) {
				current.invalidateAttempts()
			}
			return tenant
		}
		if isMigration {
			current.invalidateAttempts()
		}
		isRepeat := current.purpose == purposeLearn && current.round <= 1 && current.ip == ip &&
			(!isMigration || current.round == 0 || now.Sub(current.startedAt) < minRestartAge)
		// An acknowledgement can take longer than a move away and back.
		isClaimed := current.purpose == purposeAdvertise && !current.record.IsWithdrawn() && (current.isManaged || !s.isReturn(now, &current.record, p, arp))
		if isClaimed || current.purpose <= purposeReclaim && current.ip != 0 && (isRepeat || arp.Operation == 0) {
			return tenant
		}
		if ip = cmp.Or(ip, current.ip); ip == 0 && current.purpose == purposeLearn {
			return tenant
		}
	} else if s.refuseStickyAddress(now, l, tenant, key.MAC) || !s.admitAddress(now, l, tenant, record.Location()) {
		return tenant
	}
	if t := s.startTask(l, tenant, key, purposeLearn, ip); t != nil {
		// A relayed frame may be older than the VM's next move.
		if t.isObserved = p.Kind != packet.KindProbeRelay; current != nil {
			t.inheritAttempts(current)
		}
		s.startProbing(now, t)
	}
	return tenant
}

// isReturn reports whether arp announces a VM that may have been in another rack since record, which
// has it in this one. The record then needs a number above that rack's claim.
func (s *Switch) isReturn(now fabric.Instant, record *fabric.Address, p *packet.Packet, arp *packet.ARP) bool {
	if !arp.IsGratuitous() || p.IsRepeat {
		return false
	}
	age := s.getAge(now, record.Sequence)
	if arp.Operation == packet.RARPRequest && age > announcementPeriod {
		return true
	}
	// Beyond a partition the claim stays unseen, so a quick return and a new boot count too.
	return age > lastRoundAge && !s.isMeshComplete() &&
		(!s.isServing || slices.ContainsFunc(s.topology.remoteList, func(r *remote) bool { return !r.isReachable }))
}

// startReclaim probes a VM whose address has left the rack of l.
func (s *Switch) startReclaim(now fabric.Instant, l *link, tenant *segment, key fabric.Key, ip fabric.IPv4) {
	if current := s.learner.tasks[localKey{key, l.Rack}]; !l.isWorking() || current != nil && current.purpose != purposeAge && current.purpose != purposeReclaim {
		// A rack that has lost its links announces its VMs again, and any other task ends in a probe.
		return
	}
	if t := s.startTask(l, tenant, key, purposeReclaim, ip); t != nil {
		s.schedule(t, max(now, s.getReclaimTime(t)))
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
	for _, l := range s.links {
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
		case record.IsWithdrawn() && t.round == 0 && !t.isNumbered:
			s.schedule(t, now)
		}
	}
}

// receiveAnnouncement advertises a managed VM under the number that travels with it. A late
// announcement is harmless, because that number is below every later location's.
func (s *Switch) receiveAnnouncement(now fabric.Instant, l *link, announcement *packet.Announcement) {
	local := localKey{announcement.Key, l.Rack}
	if !s.isOnline || !s.isInputCurrent(now, l) {
		s.deferAnnouncement(now, l, announcement)
		return
	}
	s.observer.ObserveConfirmation(now, local.Key, l.Rack)
	tenant, current := s.join(now, local.VNI), s.learner.tasks[local]
	claim := fabric.Address{Key: local.Key, Sequence: announcement.Sequence, Rack: l.Rack, IP: announcement.IP}
	if announcement.IsDeleted {
		claim.Withdraw(s.clock.Read(now), false)
	}
	record, isKnown := tenant.Get(local.MAC)
	claim.Mobility = record.Mobility
	switch {
	case !claim.IsWithdrawn() && s.refuseStickyAddress(now, l, tenant, claim.MAC):
	case current == nil && !claim.IsWithdrawn() && !s.admitAddress(now, l, tenant, record.Location()):
	case current != nil && current.purpose == purposeAdvertise && current.isManaged && current.record.Sequence >= claim.Sequence && !record.Supersedes(&claim):
	case isKnown && record.Supersedes(&claim):
		s.rejectAnnouncement(now, l, current, &claim, &record)
	case !isKnown && announcement.MayHaveExpired:
		// This switch may have collected a tombstone of that number which other nodes still hold.
		s.queueVerdict(l, packet.Verdict{Key: claim.Key, Sequence: claim.Sequence, WinningSequence: claim.Sequence})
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
func (s *Switch) deferAnnouncement(now fabric.Instant, l *link, announcement *packet.Announcement) {
	if announcement.IsDeleted || s.learner.tasks[localKey{announcement.Key, l.Rack}] != nil {
		return
	}
	tenant := s.join(now, announcement.VNI)
	if record, _ := tenant.Get(announcement.MAC); record.Sequence < announcement.Sequence && s.admitAddress(now, l, tenant, record.Location()) {
		if t := s.startTask(l, tenant, announcement.Key, purposeLearn, announcement.IP); t != nil {
			s.schedule(t, now)
		}
	}
}

// rejectAnnouncement tells the rack the winning number, so that it goes above it if it has the VM.
func (s *Switch) rejectAnnouncement(now fabric.Instant, l *link, current *task, claim, winner *fabric.Address) {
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
	s.queueVerdict(l, packet.Verdict{Key: claim.Key, Sequence: claim.Sequence, WinningSequence: winner.Sequence})
}
