package feeds

import (
	"cmp"
	"slices"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
)

const (
	// Without progress, the oldest resendWindow routes go to every reflector after ResendDelay,
	// which then doubles. Resending all of them would overload the reflectors that are merely slow.
	resendWindow   = 64
	maxResendDelay = 8 * time.Second
)

// Route is an address record that this switch has originated. It is sent until it is acknowledged, abandoned or canceled.
type Route struct {
	Record     fabric.Address
	isCanceled bool
}

// Cancel ends the sending of r, and the calls of the Origin about it.
func (r *Route) Cancel() { r.isCanceled = true }

// advertiser sends this switch's routes until a reflector has made them durable.
type advertiser struct {
	set *Set
	// open holds the routes that no Barrier covers yet, of which the first sentCount have been sent.
	open          []*Route
	sentCount     int
	batches       []batch
	lastBarrierID uint64
	// acknowledgedID is the highest that has been acknowledged.
	acknowledgedID uint64
	nextBarrierAt  fabric.Instant
	// progressAt is when the oldest batch was first sent, resent or acknowledged.
	progressAt  fabric.Instant
	resendDelay time.Duration
	// retryAt is when the refused batches are sent again, or zero.
	retryAt fabric.Instant
}

type batch struct {
	id     uint64
	routes []*Route
	// closedAt is the fabric time of the Barrier.
	closedAt fabric.Timestamp
	// refusedBy has the bit of each feed whose reflector found the lease expired.
	refusedBy uint64
	isResent  bool
}

// listRecords returns the records of the routes that are not canceled.
func listRecords(routes []*Route) (records []fabric.Address) {
	for _, route := range routes {
		if !route.isCanceled {
			records = append(records, route.Record)
		}
	}
	return records
}

// FlushAdvertisements sends new routes to the active feeds at once. The standby feeds get a copy
// later, in case the active reflector turns out to be cut off from the mesh.
func (s *Set) FlushAdvertisements(now fabric.Instant) {
	a := &s.advertiser
	s.advertiser.abandonExpiredBatches(now)
	if records := listRecords(a.open[a.sentCount:]); len(records) > 0 {
		for _, f := range s.list {
			if f.isActive {
				f.sendRoutes(&wire.Addresses{Records: records}, false)
			} else if f.stage != stageOpening {
				f.standbyRoutes = append(f.standbyRoutes, a.open[a.sentCount:]...)
			}
		}
	}
	isRetryDue := a.retryAt != 0 && now >= a.retryAt
	isResendDue := len(a.batches) > 0 && now.Sub(a.progressAt) >= max(a.resendDelay, s.Parameters.ResendDelay)
	// The answer to a Barrier is about the routes since the previous one, so no resent batch may separate the two.
	if a.sentCount = len(a.open); a.sentCount > 0 && (len(a.batches) == 0 || now >= a.nextBarrierAt || isRetryDue || isResendDue) {
		a.nextBarrierAt = now.Add(s.Parameters.BarrierInterval)
		s.advertiser.closeBatch(now)
		for _, f := range s.list {
			if f.isActive {
				f.connection.Send(&wire.Barrier{ID: a.lastBarrierID})
			}
		}
	}
	if isRetryDue {
		s.advertiser.resendRefused()
	}
	if isResendDue {
		s.advertiser.resendOldest(now)
	}
}

// resendRefused sends the refused batches with a new token. The epoch has not ended, so they still stand.
func (advertiser *advertiser) resendRefused() {
	for index := range advertiser.batches {
		b := &advertiser.batches[index]
		for _, f := range advertiser.set.list {
			if b.refusedBy&f.bit != 0 && f.isActive {
				advertiser.sendBatch(f, b)
			}
		}
		b.refusedBy = 0
	}
	advertiser.retryAt = 0
}

// resendOldest offers the oldest batches to every reflector, in case the active one cannot store them.
func (advertiser *advertiser) resendOldest(now fabric.Instant) {
	sentCount := 0
	advertiser.progressAt, advertiser.resendDelay = now, min(2*max(advertiser.resendDelay, advertiser.set.Parameters.ResendDelay), maxResendDelay)
	for index := range advertiser.batches {
		b := &advertiser.batches[index]
		if b.routes = slices.DeleteFunc(b.routes, func(route *Route) bool { return route.isCanceled }); sentCount < resendWindow {
			sentCount, b.isResent = sentCount+len(b.routes), true
			for _, f := range advertiser.set.list {
				advertiser.sendBatch(f, b)
			}
		}
	}
	advertiser.batches = slices.DeleteFunc(advertiser.batches, func(b batch) bool { return len(b.routes) == 0 })
}

// continueResending follows the acknowledgement of a resent batch by f, and sends f about routeCount more routes: a standby
// feed any, and an active one those that a later batch has overtaken. A reflector forgets the oldest Barriers during a long stall.
func (advertiser *advertiser) continueResending(f *feed, routeCount int) {
	for index := 0; index < len(advertiser.batches) && (!f.isActive || advertiser.batches[index].id < advertiser.acknowledgedID) && routeCount > 0; index++ {
		if b := &advertiser.batches[index]; !b.isResent {
			b.isResent, routeCount = true, routeCount-len(b.routes)
			advertiser.sendBatch(f, b)
		}
	}
}

// closeBatch turns the routes that have been sent into a batch.
func (advertiser *advertiser) closeBatch(now fabric.Instant) {
	if advertiser.lastBarrierID++; len(advertiser.batches) == 0 {
		advertiser.progressAt, advertiser.resendDelay = now, 0
	}
	advertiser.batches = append(advertiser.batches, batch{id: advertiser.lastBarrierID, routes: advertiser.open[:advertiser.sentCount], closedAt: advertiser.set.Clock.Read(now)})
	advertiser.open, advertiser.sentCount = slices.Clone(advertiser.open[advertiser.sentCount:]), 0
}

func (advertiser *advertiser) sendBatch(f *feed, b *batch) {
	if records := listRecords(b.routes); f.isUsable() && len(records) > 0 {
		f.sendRoutes(&wire.Addresses{Records: records}, false)
		f.connection.Send(&wire.Barrier{ID: b.id})
	}
}

// resendAdvertisements gives a feed that has become active everything that is unacknowledged.
func (advertiser *advertiser) resendAdvertisements(now fabric.Instant, f *feed) {
	if advertiser.abandonExpiredBatches(now); advertiser.sentCount > 0 {
		advertiser.closeBatch(now)
	}
	for index := range advertiser.batches {
		advertiser.sendBatch(f, &advertiser.batches[index])
	}
}

// abandonAdvertisements runs at the end of a lease epoch. Nothing is advertised later on the
// strength of an old answer: a rack repeats its announcements, and an unmanaged VM is probed again.
func (advertiser *advertiser) abandonAdvertisements(now fabric.Instant) {
	routes := advertiser.open
	for _, b := range advertiser.batches {
		routes = append(routes, b.routes...)
	}
	advertiser.open, advertiser.sentCount, advertiser.batches = nil, 0, nil
	advertiser.abandonRoutes(now, routes)
}

// abandonExpiredBatches gives up the routes from before the watermark. The VM may have been deleted since, and its tombstone collected.
func (advertiser *advertiser) abandonExpiredBatches(now fabric.Instant) {
	for len(advertiser.batches) > 0 && advertiser.batches[0].closedAt < advertiser.set.client.GetWatermark() {
		routes := advertiser.batches[0].routes
		advertiser.batches = slices.Delete(advertiser.batches, 0, 1)
		advertiser.abandonRoutes(now, routes)
	}
}

func (advertiser *advertiser) abandonRoutes(now fabric.Instant, routes []*Route) {
	for _, route := range routes {
		if !route.isCanceled {
			advertiser.set.origin.HandleAbandonment(now, &route.Record)
		}
	}
}

// receiveAcknowledgement ends a batch, apart from its quarantined routes. The reflector has sent the winning records first, so the table
// tells which routes lost.
func (advertiser *advertiser) receiveAcknowledgement(now fabric.Instant, f *feed, ack *wire.BarrierAck) {
	index := slices.IndexFunc(advertiser.batches, func(b batch) bool { return b.id == ack.ID })
	if index < 0 {
		return
	}
	if ack.IsRefused {
		advertiser.batches[index].refusedBy, advertiser.retryAt = advertiser.batches[index].refusedBy|f.bit, cmp.Or(advertiser.retryAt, now.Add(advertiser.set.Config.BFDInterval/2))
		return
	}
	routes, wasResent := advertiser.batches[index].routes, advertiser.batches[index].isResent
	sentCount := len(routes)
	if routes, advertiser.batches[index].routes = splitRoutes(routes, ack.ExcludedVNIs); len(advertiser.batches[index].routes) == 0 {
		if advertiser.batches = slices.Delete(advertiser.batches, index, index+1); index == 0 {
			advertiser.progressAt, advertiser.resendDelay = now, 0
		}
	}
	if advertiser.acknowledgedID = max(advertiser.acknowledgedID, ack.ID); wasResent {
		advertiser.continueResending(f, 2*sentCount)
	}
	for _, route := range routes {
		if !route.isCanceled {
			advertiser.set.origin.HandleAcknowledgement(now, &route.Record)
		}
	}
}

// splitRoutes overwrites routes. excluded has those in one of vnis.
func splitRoutes(routes []*Route, vnis []fabric.VNI) (others, excluded []*Route) {
	return slices.DeleteFunc(routes, func(route *Route) bool {
		isExcluded := slices.Contains(vnis, route.Record.VNI)
		if isExcluded {
			excluded = append(excluded, route)
		}
		return isExcluded
	}), excluded
}

// AdvertiseRoute queues route, whose record must not change afterwards.
func (s *Set) AdvertiseRoute(route *Route) { s.advertiser.open = append(s.advertiser.open, route) }

// AwaitsRacks reports whether a recovery waits for the end markers of this switch's racks.
func (s *Set) AwaitsRacks() bool { return s.client.AwaitsRacks() }

// IsAcknowledgementOverdue reports whether the oldest routes have had to be resent.
func (s *Set) IsAcknowledgementOverdue() bool { return s.advertiser.resendDelay != 0 }

// ListAwaited returns the records whose acknowledgement has been requested, oldest first.
func (s *Set) ListAwaited() (records []fabric.Address) {
	for _, b := range s.advertiser.batches {
		records = append(records, listRecords(b.routes)...)
	}
	return records
}

// RelayRoute sends another switch's route to every reflector, once.
func (s *Set) RelayRoute(record fabric.Address) {
	s.advertiser.sendUnacknowledged(&wire.Addresses{Records: []fabric.Address{record}})
}

// SendBinding sends record to every reflector, once.
func (s *Set) SendBinding(record fabric.Binding) {
	s.advertiser.sendUnacknowledged(&wire.Bindings{Records: []fabric.Binding{record}})
}

func (advertiser *advertiser) sendUnacknowledged(routes wire.Message) {
	for _, f := range advertiser.set.list {
		if f.isUsable() {
			f.sendRoutes(routes, true)
		}
	}
}
