package reflector

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/core/timing"
	"bilvane.example/evpn/internal/core/vrf"
)

// A node that has missed the removal of a subnet or a network routes its VNIs in the former network, for any VM.
// So a removal succeeds, and its VNI goes to another network, only once every node has said that it has it (journal/vni-release.md).

const (
	// A round is repeated after awaitedRoundInterval while a call waits, and else after idleRoundInterval.
	awaitedRoundInterval, idleRoundInterval = 250 * time.Millisecond, time.Second
	// maxNamedNodes bounds the nodes in an error.
	maxNamedNodes = 16
)

// removalTracker writes the confirmation of each removal that every node has.
type removalTracker struct {
	reflector *Reflector
	// pending holds the removals without a confirmation, in the order of their arrival.
	pending []pendingRemoval
	// answeredIDs has the last marker that each node has answered.
	answeredIDs map[fabric.RouterID]uint64
	// reported has the switches of each reflector's last report.
	reported map[fabric.RouterID][]fabric.RouterID
	// roundID is the marker of the last round, which began at roundAt.
	roundID uint64
	roundAt fabric.Instant
	// awaitedUntil is shortly after the last poll of a call. reviewAt is the next review without news.
	awaitedUntil, reviewAt fabric.Instant
	hasNews                bool
	// hasNewCall makes a round due, because reported may list a switch that has left the configuration.
	hasNewCall bool
}

// pendingRemoval is confirmed in two phases, because a switch that restarts takes the table of any reflector.
type pendingRemoval struct {
	record *vrf.Record
	// firstID is the first marker after the record. finalID is the first after every reflector has stored it, or zero.
	firstID, finalID uint64
}

// noteRecord follows the merge of record.
func (tracker *removalTracker) noteRecord(record *vrf.Record) {
	if record.IsRemoval() {
		tracker.pending = append(tracker.pending, pendingRemoval{record: record, firstID: tracker.reflector.networks.markers.getNextID()})
	}
}

func (tracker *removalTracker) receiveReport(reflector fabric.RouterID, report *wire.NetworkReport) {
	if tracker.answeredIDs == nil {
		tracker.answeredIDs, tracker.reported = map[fabric.RouterID]uint64{}, map[fabric.RouterID][]fabric.RouterID{}
	}
	for _, id := range append(report.Answered, reflector) {
		tracker.answeredIDs[id] = max(tracker.answeredIDs[id], report.ID)
	}
	tracker.reported[reflector], tracker.hasNews = slices.Concat(report.Answered, report.Unanswered), true
}

// advance reports no deadline, because BFD wakes the reflector often enough.
func (tracker *removalTracker) advance(now fabric.Instant) {
	r, table := tracker.reflector, &tracker.reflector.networks.table
	if len(tracker.pending) == 0 || !tracker.hasNews && now < tracker.reviewAt {
		return
	}
	isAwaited, interval := now < tracker.awaitedUntil, idleRoundInterval
	if isAwaited {
		interval = awaitedRoundInterval
	}
	tracker.hasNews, tracker.reviewAt = false, now.Add(awaitedRoundInterval)
	tracker.pending = slices.DeleteFunc(tracker.pending, func(removal pendingRemoval) bool { return table.IsConfirmed(removal.record) })
	tracker.confirmRemovals()
	// One reflector goes on without a call, so that a later failure of another node does not block the VNI.
	if len(tracker.pending) == 0 || !isAwaited && r.topology.Component[0] != r.config.RouterID {
		return
	}
	last := tracker.pending[len(tracker.pending)-1]
	isNew := isAwaited && slices.ContainsFunc(tracker.pending, func(removal pendingRemoval) bool { return removal.getRequiredID() > tracker.roundID })
	if isNew || tracker.hasNewCall || now.Sub(tracker.roundAt) >= interval && slices.ContainsFunc(tracker.listMissing(&last), tracker.isReachable) {
		tracker.roundID, tracker.roundAt, tracker.hasNewCall = r.networks.markers.startRound(now), now, false
	}
}

func (removal *pendingRemoval) getRequiredID() uint64 { return max(removal.firstID, removal.finalID) }

func (tracker *removalTracker) confirmRemovals() {
	service, storedID := &tracker.reflector.networks, tracker.getAnsweredID(tracker.reflector.listReflectors())
	for index := range tracker.pending {
		if removal := &tracker.pending[index]; removal.finalID == 0 && removal.firstID <= storedID {
			removal.finalID = service.markers.getNextID()
		}
	}
	// Listing the switches takes milliseconds in a large fabric, so it waits for this reflector's own report.
	if len(tracker.pending) == 0 || tracker.pending[0].finalID == 0 || tracker.pending[0].finalID > tracker.answeredIDs[tracker.reflector.config.RouterID] {
		return
	}
	answeredID := tracker.getAnsweredID(tracker.listSwitches())
	for budget := tracker.reflector.parameters.BulkBudget; budget > 0 && len(tracker.pending) > 0; budget-- {
		if removal := tracker.pending[0]; removal.finalID == 0 || removal.finalID > answeredID {
			return
		}
		service.applyRecord(tracker.pending[0].record.MakeConfirmation())
		tracker.pending = tracker.pending[1:]
	}
	tracker.hasNews = len(tracker.pending) > 0
}

// getAnsweredID returns the last marker that each of ids has answered.
func (tracker *removalTracker) getAnsweredID(ids []fabric.RouterID) uint64 {
	answeredID := tracker.roundID
	for _, id := range ids {
		answeredID = min(answeredID, tracker.answeredIDs[id])
	}
	return answeredID
}

// listMissing returns the nodes that have not said that they have removal.
func (tracker *removalTracker) listMissing(removal *pendingRemoval) []fabric.RouterID {
	return slices.Concat(
		slices.DeleteFunc(tracker.reflector.listReflectors(), func(id fabric.RouterID) bool { return tracker.answeredIDs[id] >= removal.firstID }),
		slices.DeleteFunc(tracker.listSwitches(), func(id fabric.RouterID) bool { return tracker.answeredIDs[id] >= removal.getRequiredID() }),
	)
}

func (tracker *removalTracker) isReachable(id fabric.RouterID) bool {
	r := tracker.reflector
	if n := r.findNeighbor(id); n != nil {
		return n.hasWorkingSession()
	}
	return id == r.config.RouterID || r.IsSwitchReachable(id)
}

// listSwitches returns the fabric's own switches that have an attachment, or that some reflector has in its configuration. Retirement ends both.
func (tracker *removalTracker) listSwitches() []fabric.RouterID {
	r, isListed := tracker.reflector, map[fabric.RouterID]bool{}
	for _, links := range r.attachments.byRack {
		for _, link := range links {
			if !link.IsRemoved && !link.Endpoint.IsThirdParty() {
				isListed[link.Switch] = true
			}
		}
	}
	for _, reflector := range r.listReflectors() {
		for _, id := range tracker.reported[reflector] {
			isListed[id] = true
		}
	}
	return slices.Sorted(maps.Keys(isListed))
}

// listNetworkDeletions returns the deletions of networks that may have no confirmation.
func (tracker *removalTracker) listNetworkDeletions() (records []*vrf.Record) {
	for _, removal := range tracker.pending {
		if removal.record.Kind == vrf.KindNetwork {
			records = append(records, removal.record)
		}
	}
	return records
}

// removalWait is one call's wait for confirmations.
type removalWait struct {
	isForced  bool
	startedAt fabric.Instant
}

// await returns nil once each of removals is confirmed. subject names them in an error.
// A forced call waits timing.NetworkRecordDelay at most, in which the reachable nodes get the removals.
func (wait *removalWait) await(now fabric.Instant, tracker *removalTracker, removals []*vrf.Record, subject string) error {
	table := &tracker.reflector.networks.table
	if !slices.ContainsFunc(removals, func(record *vrf.Record) bool { return !table.IsConfirmed(record) }) {
		return nil
	}
	if wait.startedAt == 0 {
		wait.startedAt, tracker.hasNews, tracker.hasNewCall = now, true, true
	}
	tracker.awaitedUntil = now.Add(awaitedRoundInterval)
	if now.Sub(wait.startedAt) < timing.NetworkRecordDelay {
		return fmt.Errorf("%w: %s has not reached every node yet", node.ErrNotReady, subject)
	}
	if wait.isForced {
		return nil
	}
	var missing []fabric.RouterID
	for _, removal := range slices.Backward(tracker.pending) {
		if slices.ContainsFunc(removals, func(record *vrf.Record) bool {
			return record.Key == removal.record.Key && record.Sequence == removal.record.Sequence
		}) {
			missing = tracker.listMissing(&removal)
			break
		}
	}
	if unreachable := slices.DeleteFunc(slices.Clone(missing), tracker.isReachable); len(unreachable) > 0 {
		return fmt.Errorf("%w: %s is in effect, but has not reached %s, which may still route by the former records and is unreachable: "+
			"repeat the call when that is back or retired, or force it if that is off", vrf.ErrConflict, subject, tracker.describeNodes(unreachable))
	}
	return fmt.Errorf("%w: %s is in effect, but is not confirmed by %s yet: repeat the call", node.ErrNotReady, subject, tracker.describeNodes(missing))
}

func (tracker *removalTracker) describeNodes(ids []fabric.RouterID) string {
	if len(ids) == 0 {
		return "every node"
	}
	var names []string
	for _, id := range ids[:min(len(ids), maxNamedNodes)] {
		if slices.Contains(tracker.reflector.listReflectors(), id) {
			names = append(names, fmt.Sprint("reflector ", id))
		} else {
			names = append(names, fmt.Sprint("switch ", id))
		}
	}
	if len(ids) > maxNamedNodes {
		names = append(names, fmt.Sprintf("and %d more", len(ids)-maxNamedNodes))
	}
	return strings.Join(names, ", ")
}

// awaitReleases keeps the VNI of a deferred call from its new network while a node may still route it in its former one.
func (change *NetworkChange) awaitReleases(now fabric.Instant) error {
	service, vni := change.service, change.request.VNI
	removals := service.table.ListReleases(vni, vrf.NetworkID(change.result.Key.Owner))
	return change.wait.await(now, &service.removals, removals, fmt.Sprintf("the removal of VNI %d from its former network", vni))
}

// awaitRemoval follows the commit of change. A deletion that has found no network has no key, and a tombstone has no name.
func (change *NetworkChange) awaitRemoval(now fabric.Instant) error {
	switch tracker, operation := &change.service.removals, change.request.Operation; {
	case operation == vrf.DeleteNetwork && change.result.Sequence == 0:
		return change.wait.await(now, tracker, tracker.listNetworkDeletions(), "the deletion of a network")
	case operation == vrf.DeleteNetwork || operation == vrf.RemoveSubnet:
		return change.wait.await(now, tracker, []*vrf.Record{{Key: change.result.Key, Sequence: change.result.Sequence}}, "the removal")
	}
	return nil
}
