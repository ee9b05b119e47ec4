package daemon

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/edge"
	"bilvane.example/evpn/internal/replication/table"
	"bilvane.example/evpn/internal/sys/driver"
)

// scanBudget is the number of records after which a scan returns to the event loop, so that it
// delays BFD and forwarding by at most that many records and one tenant segment.
const scanBudget = 32 << 10

// A query waits up to completionTimeout for an incomplete table, which covers an ordinary join.
const completionTimeout, completionPollInterval = 500 * time.Millisecond, 2 * time.Millisecond

// keyedSwitch is a switch for a query of one MAC or IP, which a partial table can answer after a lookup.
type keyedSwitch struct {
	*edge.Switch
	filter api.AddressFilter
}

func (s keyedSwitch) CheckComplete(vni fabric.VNI) error {
	return s.CheckResolved(driver.Now(), vni, s.filter.MAC, s.filter.IP)
}

// selectKey returns machine for a query of the records that filter selects.
func selectKey(machine router, filter api.AddressFilter) router {
	if s, isSwitch := machine.(*edge.Switch); isSwitch && filter.VNI != 0 && (filter.MAC != 0 || filter.IP != fabric.IP{}) {
		return keyedSwitch{s, filter}
	}
	return machine
}

// readCompleteTable calls read on the event loop while machine.CheckComplete(vni) succeeds, or returns its error.
func (process *process) readCompleteTable(ctx context.Context, machine router, vni fabric.VNI, read func()) error {
	for deadline := driver.Now().Add(completionTimeout); ; time.Sleep(completionPollInterval) {
		_, err := callOnLoop(process, func(fabric.Instant) (empty api.Empty, err error) {
			if err = machine.CheckComplete(vni); err == nil {
				read()
			}
			return empty, err
		})
		if !errors.Is(err, node.ErrNotReady) || driver.Now() >= deadline || ctx.Err() != nil {
			return err
		}
	}
}

// scanTables calls visit on the event loop for tenant segment vni, or for each complete one if vni is zero,
// until visit returns false. It fails if the node is not ready.
func (process *process) scanTables(ctx context.Context, machine router, vni fabric.VNI, visit func(*table.Segment) bool) error {
	if err := process.readCompleteTable(ctx, machine, vni, func() {}); err != nil {
		return err
	}
	// A reflector can begin another recovery during the scan.
	var readinessErr error
	err := process.scanTablesAt(ctx, machine, vni, func(_ fabric.Instant, segment *table.Segment) bool {
		readinessErr = machine.CheckComplete(vni)
		return readinessErr == nil && (machine.CheckComplete(segment.VNI()) != nil || visit(segment))
	})
	return cmp.Or(err, readinessErr)
}

// scanTablesAt is scanTables for a visit that needs the time, and takes incomplete tables too.
func (process *process) scanTablesAt(ctx context.Context, machine router, vni fabric.VNI, visit func(fabric.Instant, *table.Segment) bool) (err error) {
	remaining := []fabric.VNI{vni}
	if vni == 0 {
		remaining = nil
		err = process.driver.Do(func(fabric.Instant) {
			machine.VisitSegments(func(vni fabric.VNI, _ node.SegmentState) { remaining = append(remaining, vni) })
		})
	}
	for err == nil && len(remaining) > 0 {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		err = process.driver.Do(func(now fabric.Instant) {
			for budget := scanBudget; budget > 0 && len(remaining) > 0; budget-- {
				segment := machine.GetTable(remaining[0])
				if remaining = remaining[1:]; segment == nil {
					continue
				}
				if budget -= segment.CountLive() + segment.CountTombstones() + len(segment.Bindings.List()); !visit(now, segment) {
					remaining = nil
				}
			}
		})
	}
	return err
}

func (process *process) handleTableQueries(machine router) {
	process.handleBindingQueries(machine)
	admin.Handle(process.admin, api.ListAddresses, func(ctx context.Context, filter api.AddressFilter) (records []fabric.Address, err error) {
		if err := filter.Validate(); err != nil {
			return nil, err
		}
		var hasIP func(*fabric.Address) bool
		var view fabric.AddressView
		collect := func(stored *fabric.Address) (isFull bool) {
			record, isKnown := view.Present(*stored, true)
			if isKnown && hasIP(&record) && (filter.Rack == fabric.NoRack || record.Location() == filter.Rack) {
				records = append(records, record)
			}
			return len(records) == filter.Limit
		}
		err = process.scanTables(ctx, selectKey(machine, filter), filter.VNI, func(segment *table.Segment) bool {
			if hasIP, view = newIPMatcher(segment, filter.IP), machine.GetAddressView(); filter.MAC == 0 {
				return !segment.ContainsFunc(collect)
			}
			record, isKnown := segment.Get(filter.MAC)
			return !isKnown || !collect(&record)
		})
		slices.SortFunc(records, func(left, right fabric.Address) int { return left.Compare(right.Key) })
		return records, err
	})
	admin.Handle(process.admin, api.ListTenantSegments, func(ctx context.Context, filter api.TenantSegmentFilter) (summaries []api.TenantSegment, err error) {
		err = process.scanTables(ctx, machine, filter.VNI, func(segment *table.Segment) bool {
			summaries = append(summaries, summarizeSegment(segment, machine.GetAddressView(), filter.VNI != 0))
			return true
		})
		return summaries, err
	})
}

func summarizeSegment(segment *table.Segment, view fabric.AddressView, listsRacks bool) api.TenantSegment {
	summary, racks := api.TenantSegment{VNI: segment.VNI()}, map[fabric.RackID]bool{}
	segment.ContainsFunc(func(stored *fabric.Address) bool {
		switch record, isKnown := view.Present(*stored, true); {
		case !isKnown:
		case record.IsWithdrawn():
			summary.TombstoneCount++
		default:
			if summary.MACCount++; record.IP != 0 {
				summary.IPCount++
			}
			racks[record.Rack] = true
		}
		return false
	})
	if summary.RackCount = len(racks); listsRacks {
		summary.Racks = slices.Sorted(maps.Keys(racks))
	}
	return summary
}

// listPeerSessions returns the BFD session of each BGP peer that has one.
func listPeerSessions(peers []api.PeerInfo) (sessions []api.BFDSessionInfo) {
	for _, peer := range peers {
		session := api.BFDSessionInfo{Peer: peer.RouterID.String(), Address: peer.Address, State: peer.BFD}
		if peer.BFD == "" {
			session.State = "down"
		}
		if peer.Role != "standard" {
			sessions = append(sessions, session)
		}
	}
	return sessions
}
