package rib

import (
	"errors"
	"fmt"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/bgp"
	"bilvane.example/evpn/internal/codec/bgp/malformed"
	"bilvane.example/evpn/internal/core/node"
)

const (
	// maxChangeBurst is the number of a source's changes per Advance that precede bulk.
	maxChangeBurst = 256
	maxMemberships = 1 << 18
)

// HandleMessage applies the body of an UPDATE, KEEPALIVE or ROUTE-REFRESH. After an error, which is a
// *bgp.Notification, the caller closes the session and calls RemovePeer.
func (rib *RIB) HandleMessage(now fabric.Instant, connection node.ConnectionID, messageType bgp.MessageType, body []byte) error {
	from := rib.connections[connection]
	if from == nil {
		return nil
	}
	rib.now, from.heardAt = now, now
	switch messageType {
	case bgp.TypeUpdate:
		return rib.applyUpdate(from.source, body)
	case bgp.TypeKeepalive:
		return nil
	}
	refresh, err := bgp.ParseRouteRefresh(body)
	switch {
	case err != nil:
		return err
	case refresh == bgp.RouteRefresh{Family: bgp.FamilyEVPN}:
		from.needsScan, from.needsFullScan = true, true
	case refresh == bgp.RouteRefresh{Family: bgp.FamilyConstraint} && from.memberships != nil &&
		rib.network.GetBacklog(connection) < segmentWindow:
		rib.sendDefaultMembership(from)
	}
	return nil
}

// ApplyLocalUpdate advertises and withdraws the reflector's own routes, given as the body of an
// EVPN UPDATE. They take part in route selection and get no ORIGINATOR_ID or CLUSTER_LIST.
func (rib *RIB) ApplyLocalUpdate(now fabric.Instant, body []byte) error {
	rib.now = now
	return rib.applyUpdate(rib.sources[localSource], body)
}

// applyUpdate logs an UPDATE with any error once, with its NLRI and the whole message (RFC 7606 section 6).
func (rib *RIB) applyUpdate(from *source, body []byte) error {
	rib.withdrawError = nil
	err := rib.applyUpdateBody(from, body)
	switch {
	case err != nil:
		rib.logMalformed(from, body, "session reset", err)
		return err
	case rib.withdrawError != nil:
		rib.logMalformed(from, body, "treat-as-withdraw", rib.withdrawError)
	case rib.update.DiscardedType != 0:
		rib.logMalformed(from, body, "attribute discard", fmt.Errorf("attribute %d is repeated or invalid", rib.update.DiscardedType))
	}
	return rib.checkLimits(from)
}

func (rib *RIB) logMalformed(from *source, body []byte, action string, cause error) {
	from.malformedLog.WriteMessage(rib.now, rib.config.Logger, malformed.Message{Peer: from.routerID, Type: bgp.TypeUpdate, Body: body, Action: action, Cause: cause})
}

func (rib *RIB) applyUpdateBody(from *source, body []byte) error {
	update, isUsable := &rib.update, true
	if err := update.Parse(body); err != nil {
		if _, isWithdrawn := errors.AsType[bgp.WithdrawError](err); !isWithdrawn {
			return err
		}
		rib.counters.MalformedUpdates++
		isUsable, rib.withdrawError = false, err
	} else if update.IsEndOfRIB() {
		rib.handleEndOfRIB(from, update.UnreachFamily)
		return nil
	}
	rib.counters.Updates++
	if self := uint32(rib.config.RouterID); update.OriginatorID == self || bgp.ContainsUint32(update.ClusterList, self) {
		rib.counters.LoopedUpdates++
		isUsable = false
	}
	if err := rib.applyNLRI(from, update.UnreachFamily, update.Unreach, false); err != nil {
		return err
	}
	return rib.applyNLRI(from, update.ReachFamily, update.Reach, isUsable)
}

func (rib *RIB) handleEndOfRIB(from *source, family bgp.Family) {
	switch {
	case from.peer == nil:
	case family == bgp.FamilyEVPN:
		from.peer.hasReceivedEnd = true
		rib.deleteStalePaths(from)
	case family == bgp.FamilyConstraint:
		from.peer.startAt = 0
	}
}

func (rib *RIB) applyNLRI(from *source, family bgp.Family, data []byte, isAdvertised bool) error {
	switch {
	case len(data) == 0:
	case family == bgp.FamilyEVPN:
		return rib.applyRoutes(from, data, isAdvertised)
	case family == bgp.FamilyConstraint && from.peer != nil && from.peer.memberships != nil:
		return from.peer.applyMemberships(data, isAdvertised)
	default:
		rib.counters.SkippedRoutes++
	}
	return nil
}

func (rib *RIB) applyRoutes(from *source, data []byte, isAdvertised bool) error {
	var attributes attributesID
	if isAdvertised {
		attributes = rib.addAttributes(from, &rib.update)
		defer rib.releaseAttributes(attributes)
	}
	for len(data) > 0 {
		nlri, rest, err := bgp.SplitNLRI(data)
		if err != nil {
			return err
		}
		switch data = rest; {
		case !nlri.IsKnown():
			rib.counters.SkippedRoutes++
		case !isAdvertised:
			rib.withdrawRoute(from, nlri)
		default:
			if err := rib.update.CheckRoute(nlri); err != nil {
				rib.counters.MalformedRoutes++
				rib.withdrawError = err
				rib.withdrawRoute(from, nlri)
			} else {
				rib.advertiseRoute(from, nlri, attributes)
			}
		}
	}
	return nil
}

func (rib *RIB) checkLimits(from *source) error {
	switch {
	case from.currentPathCount > rib.config.MaxPathsPerPeer:
		return bgp.NewNotification(bgp.CeaseMaxPrefixes, "peer has %d paths, the limit is %d", from.currentPathCount, rib.config.MaxPathsPerPeer)
	case from.peer != nil && len(from.peer.memberships) > maxMemberships:
		return bgp.NewNotification(bgp.CeaseMaxPrefixes, "peer has %d RT constraint routes, the limit is %d", len(from.peer.memberships), maxMemberships)
	}
	return nil
}

// classifyChange treats a peer's initial table as bulk.
func (rib *RIB) classifyChange(from *source, isNewRoute bool) class {
	if isNewRoute && from.peer != nil && !from.peer.hasReceivedEnd && rib.now.Sub(from.peer.establishedAt) < endOfRIBTimeout {
		return classBulk
	}
	if from.changeRound != rib.round {
		from.changeRound, from.changeCount = rib.round, 0
	}
	if from.changeCount++; from.changeCount > maxChangeBurst {
		return classBurst
	}
	return classChange
}

func (from *peer) applyMemberships(data []byte, isAdvertised bool) error {
	for len(data) > 0 {
		constraint, rest, err := bgp.SplitConstraint(data)
		if err != nil {
			return err
		}
		previousCount := len(from.memberships)
		if data = rest; isAdvertised {
			from.memberships[constraint] = struct{}{}
		} else {
			delete(from.memberships, constraint)
		}
		from.needsScan = from.needsScan || len(from.memberships) != previousCount
	}
	return nil
}
