package edge

import (
	"cmp"
	"slices"
	"time"

	"bilvane.example/evpn/internal/edge/links"
	"bilvane.example/evpn/internal/edge/tenants"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/packet"
	"bilvane.example/evpn/internal/wire"
)

const (
	// Without progress, the oldest resendWindow routes go to every reflector after ResendDelay,
	// which then doubles. Resending all of them would overload the reflectors that are merely slow.
	resendWindow   = 64
	maxResendDelay = 8 * time.Second
	// A route that the table has already waits only for disks, and must not keep new addresses from being learned. So it
	// starts no task from maxRepeatTasks on, and without acknowledgements its task ends from releaseTaskCount on.
	maxRepeatTasks, releaseTaskCount = maxTasks / 2, maxTasks * 3 / 4
)

// advertiser sends this switch's routes until a reflector has made them durable.
type advertiser struct {
	// open holds the tasks that no Barrier covers yet, of which the first sentCount have been sent.
	open          []*task
	sentCount     int
	batches       []batch
	lastBarrierID uint64
	nextBarrierAt fabric.Instant
	// progressAt is when the oldest batch was first sent, resent or acknowledged.
	progressAt  fabric.Instant
	resendDelay time.Duration
	// retryAt is when the refused batches are sent again, or zero.
	retryAt fabric.Instant
	// nextReleaseAt paces releaseReturnedRoutes.
	nextReleaseAt fabric.Instant
}

type batch struct {
	id    uint64
	tasks []*task
	// refusedBy has the bit of each feed whose reflector found the lease expired.
	refusedBy uint64
}

func (s *Switch) advertise(now fabric.Instant, l *links.Link, tenant *tenants.Segment, record *fabric.Address, isManaged bool) {
	if _, isFrozen := s.frozen[localKey{record.Key, l.Rack}]; !record.IsWithdrawn() && (isFrozen || s.tenants.RefuseStickyAddress(now, l, tenant, record.MAC)) {
		return
	}
	if len(s.learner.tasks) >= maxRepeatTasks && s.learner.tasks[localKey{record.Key, l.Rack}] == nil && tenant.HasRoute(record) {
		return
	}
	t := s.startTask(l, tenant, record.Key, purposeAdvertise, record.IP)
	if t == nil {
		return
	}
	t.record, t.isManaged = *record, isManaged
	s.advertiser.open = append(s.advertiser.open, t)
	s.device.Counters.Advertised++
	s.device.Observer.ObserveAdvertisement(now, record.Key, record.Rack, record.IsWithdrawn())
}

// releaseReturnedRoutes ends the advertisements that wait only for disks. Their racks have no verdict, and announce them again.
func (s *Switch) releaseReturnedRoutes(now fabric.Instant) {
	a := &s.advertiser
	a.nextReleaseAt = now.Add(s.device.Parameters.ResendDelay)
	for _, b := range a.batches {
		for _, t := range b.tasks {
			if s.isCurrent(t) && t.segment.HasRoute(&t.record) {
				s.endTask(t)
			}
		}
	}
}

func (s *Switch) isCurrent(t *task) bool { return s.learner.tasks[t.localKey] == t }

// listRecords returns the routes of the tasks that have not been replaced.
func (s *Switch) listRecords(tasks []*task) (records []fabric.Address) {
	for _, t := range tasks {
		if s.isCurrent(t) {
			records = append(records, t.record)
		}
	}
	return records
}

// flushAdvertisements sends new routes to the active feeds at once. The standby feeds get a copy
// later, in case the active reflector turns out to be cut off from the mesh.
func (s *Switch) flushAdvertisements(now fabric.Instant) {
	a := &s.advertiser
	if records := s.listRecords(a.open[a.sentCount:]); len(records) > 0 {
		for _, f := range s.feeds {
			if f.isActive {
				f.sendRoutes(&wire.Addresses{Records: records}, false)
			} else if f.isIntroduced {
				f.standbyTasks = append(f.standbyTasks, a.open[a.sentCount:]...)
			}
		}
	}
	isRetryDue := a.retryAt != 0 && now >= a.retryAt
	isResendDue := len(a.batches) > 0 && now.Sub(a.progressAt) >= max(a.resendDelay, s.device.Parameters.ResendDelay)
	// The answer to a Barrier is about the routes since the previous one, so no resent batch may separate the two.
	if a.sentCount = len(a.open); a.sentCount > 0 && (now >= a.nextBarrierAt || isRetryDue || isResendDue) {
		a.nextBarrierAt = now.Add(s.device.Parameters.BarrierInterval)
		s.closeBatch(now)
		for _, f := range s.feeds {
			if f.isActive {
				f.connection.Send(&wire.Barrier{ID: a.lastBarrierID})
			}
		}
	}
	if isRetryDue {
		s.resendRefused()
	}
	if isResendDue {
		s.resendOldest(now)
	}
	if len(s.learner.tasks) >= releaseTaskCount && a.resendDelay != 0 && now >= a.nextReleaseAt {
		s.releaseReturnedRoutes(now)
	}
}

// resendRefused sends the refused batches with a new token. The epoch has not ended, so they still stand.
func (s *Switch) resendRefused() {
	a := &s.advertiser
	for index := range a.batches {
		b := &a.batches[index]
		for _, f := range s.feeds {
			if b.refusedBy&f.bit != 0 && f.isActive {
				s.sendBatch(f, b)
			}
		}
		b.refusedBy = 0
	}
	a.retryAt = 0
}

// resendOldest offers the oldest batches to every reflector, in case the active one cannot store them.
func (s *Switch) resendOldest(now fabric.Instant) {
	a, sentCount := &s.advertiser, 0
	a.progressAt, a.resendDelay = now, min(2*max(a.resendDelay, s.device.Parameters.ResendDelay), maxResendDelay)
	for index := range a.batches {
		b := &a.batches[index]
		if b.tasks = slices.DeleteFunc(b.tasks, func(t *task) bool { return !s.isCurrent(t) }); sentCount < resendWindow {
			sentCount += len(b.tasks)
			for _, f := range s.feeds {
				s.sendBatch(f, b)
			}
		}
	}
	a.batches = slices.DeleteFunc(a.batches, func(b batch) bool { return len(b.tasks) == 0 })
}

// closeBatch turns the tasks that have been sent into a batch.
func (s *Switch) closeBatch(now fabric.Instant) {
	a := &s.advertiser
	if a.lastBarrierID++; len(a.batches) == 0 {
		a.progressAt, a.resendDelay = now, 0
	}
	a.batches = append(a.batches, batch{id: a.lastBarrierID, tasks: a.open[:a.sentCount]})
	a.open, a.sentCount = slices.Clone(a.open[a.sentCount:]), 0
}

func (s *Switch) sendBatch(f *feed, b *batch) {
	if records := s.listRecords(b.tasks); f.hasStatus && len(records) > 0 {
		f.sendRoutes(&wire.Addresses{Records: records}, false)
		f.connection.Send(&wire.Barrier{ID: b.id})
	}
}

// resendAdvertisements gives a feed that has become active everything that is unacknowledged.
func (s *Switch) resendAdvertisements(now fabric.Instant, f *feed) {
	if s.advertiser.sentCount > 0 {
		s.closeBatch(now)
	}
	for index := range s.advertiser.batches {
		s.sendBatch(f, &s.advertiser.batches[index])
	}
}

// abandonAdvertisements runs at the end of a lease epoch. Nothing is advertised later on the
// strength of an old answer: a rack repeats its announcements, and an unmanaged VM is probed again.
func (s *Switch) abandonAdvertisements(now fabric.Instant) {
	a := &s.advertiser
	tasks := a.open
	for _, b := range a.batches {
		tasks = append(tasks, b.tasks...)
	}
	a.open, a.sentCount, a.batches = nil, 0, nil
	for _, t := range tasks {
		if s.isCurrent(t) {
			s.abandonRoute(now, t)
		}
	}
}

// abandonRoute confirms the VM of t again.
func (s *Switch) abandonRoute(now fabric.Instant, t *task) {
	if t.record.IsWithdrawn() {
		s.endTask(t)
		s.recheckTimeout(now, t)
	} else {
		s.reportAbandonedClaim(now, t.link)
		s.schedule(s.startTask(t.link, t.segment, t.Key, purposeLearn, t.ip), now)
	}
}

// receiveAcknowledgement ends a batch. The reflector has sent the winning records first, so the table
// tells which advertisements lost. Their VMs are probed, in case they are here after all.
func (s *Switch) receiveAcknowledgement(now fabric.Instant, f *feed, ack *wire.BarrierAck) {
	a := &s.advertiser
	index := slices.IndexFunc(a.batches, func(b batch) bool { return b.id == ack.ID })
	if index < 0 {
		return
	}
	if ack.IsRefused {
		a.batches[index].refusedBy, a.retryAt = a.batches[index].refusedBy|f.bit, cmp.Or(a.retryAt, now.Add(s.device.Config.BFDInterval/2))
		return
	}
	if index == 0 {
		a.progressAt, a.resendDelay = now, 0
	}
	tasks := a.batches[index].tasks
	a.batches = slices.Delete(a.batches, index, index+1)
	s.finishAdvertisements(now, tasks)
}

// finishAdvertisements ends the acknowledged tasks whose tenant segment is complete. A route that the reflector
// has returned gets its verdict during the join already, or the rack would repeat it for as long as that takes.
func (s *Switch) finishAdvertisements(now fabric.Instant, tasks []*task) {
	for _, t := range tasks {
		if !s.isCurrent(t) {
			continue
		}
		if t.isAcknowledged = true; !t.segment.IsComplete() {
			if staged, _ := t.segment.GetStaged(t.MAC); !t.record.IsWithdrawn() && staged.Sequence == t.record.Sequence && staged.Location() == t.rack {
				s.acceptRoute(t, staged.Sequence)
			}
			continue
		}
		s.endTask(t)
		winner, _ := t.segment.Get(t.MAC)
		hasLost := winner.Supersedes(&t.record) && winner.Location() != t.record.Location()
		if hasLost == t.record.IsWithdrawn() || t.isManaged && !hasLost {
			s.acceptRoute(t, winner.Sequence)
		} else {
			s.startReclaim(now, t.link, t.segment, t.Key, t.ip)
		}
	}
}

// acceptRoute sends the rack its verdict on the route of t, once.
func (s *Switch) acceptRoute(t *task, winningSequence fabric.Sequence) {
	switch {
	case t.isAccepted:
	case t.isManaged:
		s.links.QueueVerdict(t.link, packet.Verdict{Key: t.Key, Sequence: t.record.Sequence, WinningSequence: winningSequence, IsAccepted: true})
	default:
		s.acceptAnnouncement(t.link, t.Key, t.announcement)
	}
	t.isAccepted = true
}

// repeatVerdict follows an announcement that t covers. A verdict during the join may have been lost.
func (s *Switch) repeatVerdict(now fabric.Instant, t *task) {
	if t.isAccepted {
		t.isAccepted = false
		s.finishAdvertisements(now, []*task{t})
	}
}
