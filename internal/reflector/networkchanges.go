package reflector

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/core/vrf"
	"bilvane.example/evpn/internal/replication/durability"
	"bilvane.example/evpn/internal/replication/voting"
)

// NetworkChange is one call of an operator. Its methods run on the event loop.
type NetworkChange struct {
	service *networkService
	request networkRequest
	wait    removalWait
	// call is nil until the request is submitted, and result until the call is done.
	call   *voting.Call
	result *networkResult
	// expiresAt is when the caller gives up.
	expiresAt fabric.Instant
	// position and ackID cover the table of the time at which result arrived.
	position durability.Position
	ackID    uint64
}

// NewNetworkChange returns a change that its first Advance submits. isForced is the IsForced of its request.
func (r *Reflector) NewNetworkChange(call vrf.Call, isForced bool) *NetworkChange {
	return &NetworkChange{service: &r.networks, request: networkRequest{Call: call}, wait: removalWait{isForced: isForced}}
}

// Advance returns nil once the tables on two disks have the change and every node has a removal, and an error that wraps node.ErrNotReady until then.
func (change *NetworkChange) Advance(now fabric.Instant) error {
	if err := change.awaitResult(now); err != nil {
		return err
	}
	switch {
	case !change.service.reflector.disk.AreNetworksStored(change.position):
		return fmt.Errorf("%w: the change is in effect, but not on this reflector's disk yet", node.ErrNotReady)
	case !change.isReplicated():
		return fmt.Errorf("%w: the change is in effect, but not on another reflector's disk yet", node.ErrNotReady)
	}
	return change.awaitRemoval(now)
}

// awaitResult returns nil once the call has taken effect.
func (change *NetworkChange) awaitResult(now fabric.Instant) error {
	service := change.service
	if change.call == nil {
		if err := change.request.Validate(); err != nil {
			return err
		}
		change.expiresAt = cmp.Or(change.expiresAt, now.Add(api.NetworkChangeTimeout))
		change.call = service.vote.member.Submit(encodeJSON(change.request), change.expiresAt)
	}
	if !change.call.IsDone {
		return fmt.Errorf("%w: %s; the call may still take effect, and can be repeated", node.ErrNotReady, service.vote.describeObstacle())
	}
	if change.result == nil {
		var result networkResult
		if err := json.Unmarshal(change.call.Result, &result); err != nil {
			return fmt.Errorf("%w: the result of the call is unreadable: %w", node.ErrNotReady, err)
		}
		change.result, change.position, change.ackID = &result, service.reflector.disk.GetNetworkPosition(), service.requestAck()
	}
	switch result := change.result; {
	case result.Error != "":
		return result.getError()
	case result.IsDeferred:
		if err := change.awaitReleases(now); err != nil {
			return err
		}
		change.request.IgnoresReleases, change.call, change.result = change.wait.isForced, nil, nil
		return change.awaitResult(now)
	}
	return nil
}

// getError returns the error of the reflector that has planned the call.
func (result *networkResult) getError() error {
	err := errors.New(result.Error)
	if result.Code == "" {
		return err
	}
	return api.WithCode(result.Code, err)
}

// Cancel ends a change whose caller has given up. It may still take effect.
func (change *NetworkChange) Cancel() {
	if change.call != nil {
		change.call.Cancel()
	}
}

// DescribeNetwork returns the network of a change that has succeeded. If a later call has deleted that, it has no subnets.
func (change *NetworkChange) DescribeNetwork() api.Network {
	id, network := vrf.NetworkID(change.result.Key.Owner), change.result.Network
	if table := &change.service.table; table.GetNetwork(id) != nil {
		return table.DescribeNetwork(id)
	}
	return api.Network{ID: id.String(), Name: network.Name, VNI: network.VNI, Subnets: []api.SubnetStatus{}}
}

// isReplicated requires the disk of another site if one is usable, and else any other. A quorum has stored the proposal,
// but only a table keeps a network in use while there is no quorum.
func (change *NetworkChange) isReplicated() bool {
	r := change.service.reflector
	isRemote := func(p *peer) bool {
		return !p.isClosed && !p.isAbsent && !p.isLocal() && !p.replica.IsSkipped() && !p.status.IsDiskFailing
	}
	hasRemote := slices.ContainsFunc(r.mesh, isRemote)
	return len(r.neighbors) == 0 || slices.ContainsFunc(r.mesh, func(p *peer) bool {
		return p.networks.acknowledgedID >= change.ackID && (!hasRemote || isRemote(p))
	})
}

// WithdrawPrefixes withdraws the declarations of a retired rack.
func (r *Reflector) WithdrawPrefixes(now fabric.Instant, rack fabric.RackID) {
	table := &r.networks.table
	for slot := range len(table.GetSlotDigests(rack)) * vrf.SlotsPerPage {
		if key := vrf.GetDeclarationKey(rack, slot); table.GetValue(key) != nil {
			r.networks.applyRecord(table.MakeSuccessor(r.clock.Read(now), key, nil))
		}
	}
}
