package check

import (
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/lab/history"
	"bilvane.example/evpn/internal/lab/report"
)

// This file judges the MACs that racks have got for a reused IP. Each result counts for the switch that took its query, or that sent the announcement.

const (
	// ownerDeadline covers the move deadline of a new owner's address, and then that of its binding.
	ownerDeadline = 2 * moveDeadline
	// faultAftermath is how long a node may take to recover from a fault.
	faultAftermath = restartDeadline
)

// tenure is a plan.Tenure.
type tenure struct {
	interval
	vm int32
}

// ipQuery is a KindIPQuery with its KindIPOwner records. For an announcement it is that record with itself.
type ipQuery struct {
	history.Record
	results []history.Record
}

func (query *ipQuery) isAnnouncement() bool { return query.Kind == history.KindIPOwner }

// indexIPQueries files the queries and announcements of all racks by switch, in order of time per rack.
func (c *checker) indexIPQueries() {
	type queryKey struct {
		id      history.PacketID
		isFinal bool
	}
	byKey := map[queryKey]*ipQuery{}
	visitRecords := func(visit func(record history.Record, key queryKey)) {
		for _, process := range c.rackProcesses {
			for _, record := range process.ipRecords {
				visit(record, queryKey{record.Packet, record.Time >= c.run.SettledAt})
			}
		}
	}
	visitRecords(func(record history.Record, key queryKey) {
		query, ingress := &ipQuery{Record: record}, c.routersByID[record.Node]
		switch {
		case ingress == nil:
			return
		case record.Kind == history.KindIPQuery:
			byKey[key] = query
		case record.Flag == history.FlagAnnouncement:
			query.results = append(query.results, record)
		default:
			return
		}
		ingress.ipQueries = append(ingress.ipQueries, query)
	})
	visitRecords(func(record history.Record, key queryKey) {
		if query := byKey[key]; query != nil && record.Kind == history.KindIPOwner && record.Flag != history.FlagAnnouncement {
			query.results = append(query.results, record)
		}
	})
}

func (c *checker) listTenures(ip fabric.IPv4) (tenures []tenure) {
	for _, planned := range c.oracle.Tenures[ip] {
		span := interval{c.run.LoadStart.Add(planned.Start), fabric.Never}
		if planned.End != 0 {
			span.end = c.run.LoadStart.Add(planned.End)
		}
		tenures = append(tenures, tenure{span, int32(planned.VM)})
	}
	return tenures
}

func (c *routerCheck) checkIPOwners() {
	for _, query := range c.router.ipQueries {
		ip := query.Packet.GetQueryIP()
		tenures := c.listTenures(ip)
		index := slices.IndexFunc(tenures, func(current tenure) bool { return current.contains(query.Time) })
		if index < 0 {
			continue
		}
		owner, location := tenures[index], finding{at: query.Time, router: c.router, vm: tenures[index].vm}
		ownerRack := c.vms[owner.vm].getRackAt(query.Time)
		// An emulated VM's request reaches no VM of its own rack.
		if query.Time >= c.run.SettledAt && len(query.results) == 0 && (query.Flag == history.FlagRouted || ownerRack != query.Rack) && !c.racks[ownerRack].isMissing {
			if query.Flag == history.FlagRouted && c.mayHaveLostNetworks() {
				c.exempted[exemptionCopiesLost]++
				continue
			}
			c.addViolation(report.WrongOwners, location, "found no owner of %v for rack %d after settling, expected %v", ip, query.Rack, c.oracle.VMs[owner.vm].Key)
		}
		for _, result := range query.results {
			named, _ := c.findVM(result.Key)
			hasOwned := func(span interval) bool {
				return slices.ContainsFunc(tenures, func(other tenure) bool { return other.vm == named && other.overlaps(span) })
			}
			if hasOwned(interval{query.Time, result.Time + 1}) || !c.mustKnowOwner(query, &result, owner) {
				continue
			}
			// An announcement may be a broadcast of the VM itself, which has waited for a path.
			if wait := (interval{query.Time.Add(-broadcastDeadline), query.Time}); query.isAnnouncement() && hasOwned(wait) &&
				slices.ContainsFunc(c.faults, func(current *fault) bool { return current.possible.overlaps(wait) }) {
				c.exempted[exemptAnnouncementDelayed]++
				continue
			}
			c.addViolation(report.WrongOwners, location, "%s %v for %v in rack %d, but %v has had it for %v",
				describeIPResult(&result), result.Key.MAC, ip, result.Rack, c.oracle.VMs[owner.vm].Key, query.Time.Sub(owner.start))
		}
	}
}

// mayHaveLostNetworks reports whether every router was killed at about one time, and each reflector lost its disk in that.
// A rack keeps the networks of its ports only, and a lab's VMs have none.
func (c *checker) mayHaveLostNetworks() bool {
	return slices.ContainsFunc(c.faults, func(last *fault) bool {
		return !slices.ContainsFunc(c.routers, func(r *router) bool {
			return !slices.ContainsFunc(c.faults, func(current *fault) bool {
				isLoss := current.Action == history.ActionKill && current.isTarget[r.index] && (!r.isReflector || current.Disk == "empty" || current.Disk == "corrupt")
				return isLoss && current.possible.extend(faultAftermath).contains(last.possible.start)
			})
		})
	})
}

func describeIPResult(result *history.Record) string {
	return map[uint8]string{0: "answered with", history.FlagRouted: "routed to", history.FlagAnnouncement: "announced"}[result.Flag]
}

// mustKnowOwner reports whether the switch has no excuse for result, which names a former owner of the IP of query.
func (c *routerCheck) mustKnowOwner(query *ipQuery, result *history.Record, owner tenure) bool {
	hasFault := func(span interval, isRelevant func(*fault) bool) bool {
		return slices.ContainsFunc(c.faults, func(current *fault) bool {
			return isRelevant(current) && current.possible.extend(faultAftermath).overlaps(span)
		})
	}
	isUndisturbed := !c.oracle.HasScaledTimers && !hasFault(interval{owner.start, result.Time}, func(*fault) bool { return true })
	switch {
	case query.Time >= c.run.SettledAt, isUndisturbed && query.Time.Sub(owner.start) > ownerDeadline:
		return true
	case result.Flag == history.FlagRouted || !c.holdsOwner(owner, query.Time, result.Time):
		// A binding of the former owner precedes the new address until the new owner's switch has replaced it.
		return false
	case !query.isAnnouncement():
		return true
	}
	// The record may have arrived just after the announcement left. A correction then follows, unless a frame can be late or lost.
	correction := interval{query.Time, query.Time.Add(ownerDeadline)}
	isCorrected := slices.ContainsFunc(c.router.ipQueries, func(later *ipQuery) bool {
		return later.isAnnouncement() && later.Rack == query.Rack && later.Packet == query.Packet && later.Key == c.oracle.VMs[owner.vm].Key && correction.contains(later.Time)
	})
	// A rack passes the announcement of its own VM only to its ports.
	v := &c.vms[owner.vm]
	isCorrected = isCorrected || v.findNextLocationEpoch(v.findLocationEpoch(query.Time), query.Rack, correction.end) >= 0
	return !isCorrected && correction.end < owner.end && c.holdsOwner(owner, query.Time, correction.end) && !hasFault(correction, func(current *fault) bool {
		return slices.Contains(c.racks[query.Rack].faults, current) && current.Action != history.ActionPartition ||
			current.Action == history.ActionPause || current.Action == history.ActionImpair
	})
}

// holdsOwner reports whether one import of the switch has had a location of the tenure of owner at start, and still has one at end.
func (c *routerCheck) holdsOwner(owner tenure, start, end fabric.Instant) bool {
	v := &c.vms[owner.vm]
	entries := c.table.appendEntries(nil, owner.vm, v)
	first, last := entries[findEntry(entries, start)], entries[findEntry(entries, end)]
	isEarlierRack := func(id fabric.RackID) bool {
		return slices.ContainsFunc(v.locationEpochs, func(epoch locationEpoch) bool { return epoch.rack == id && !owner.contains(epoch.start) })
	}
	return first.period == last.period && !isEarlierRack(first.rack) && !isEarlierRack(last.rack)
}
