package reflector

import (
	"errors"
	"fmt"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/replication/durability"
	"bilvane.example/evpn/internal/replication/voting"
)

// A Checkpoint waits for its round up to networkReadTimeout while a reflector is out of reach or has a failing disk, and else up to maxNetworkReadTime.
const networkReadTimeout, maxNetworkReadTime = 4 * time.Second, 15 * time.Second

// Checkpoint brings to this reflector's disk every address that was durable when it was made. Two other
// reflectors may have acknowledged one that has not even arrived here. Its methods run on the event loop.
type Checkpoint struct {
	reflector *Reflector
	startedAt fabric.Instant
	// isForced accepts the table as it is.
	isForced bool
	// racks lists every rack of the fabric, unless it is empty.
	racks []fabric.RackID
	// recoveryStartedAt and rewriteCount change when the table or the store loses records.
	recoveryStartedAt fabric.Instant
	rewriteCount      uint64
	// The positions are valid with isTableComplete.
	position, networkPosition durability.Position
	isTableComplete           bool
	// networkRead is done once the table has each network call that has succeeded. It is nil if no round is needed for that.
	networkRead *voting.Call
}

// StartCheckpoint asks the sources of the table for their records. racks is empty, or lists every rack of the fabric.
func (r *Reflector) StartCheckpoint(now fabric.Instant, isForced bool, racks []fabric.RackID) *Checkpoint {
	c := &Checkpoint{reflector: r, startedAt: now, isForced: isForced, racks: racks, recoveryStartedAt: r.recovery.startedAt, rewriteCount: r.counters.StoreRewrites}
	if r.recovery.isServing && !isForced {
		r.server.Tracker.Require(now)
		// Each call that has succeeded is in two tables, so one of two voters has them all.
		if member := r.networks.vote.member; len(r.neighbors) > 1 || !member.GetState().IsVoter {
			c.networkRead = member.Submit(encodeJSON(networkRequest{}), fabric.Never)
		}
	}
	return c
}

// Cancel must follow the last CheckStored.
func (c *Checkpoint) Cancel() {
	if c.networkRead != nil {
		c.networkRead.Cancel()
	}
}

// CheckStored reports whether the disk has the addresses. After an error it never will.
func (c *Checkpoint) CheckStored() (isStored bool, err error) {
	r := c.reflector
	switch {
	case !r.recovery.isServing || r.recovery.startedAt != c.recoveryStartedAt:
		return false, errors.New("the reflector is catching up, so its store may be incomplete")
	case r.disk.HasFailed() || r.counters.StoreRewrites != c.rewriteCount:
		return false, errors.New("the reflector's disk has failed, so its store may be incomplete")
	case !c.isForced && len(r.server.ListQuarantined()) > 0:
		return false, fmt.Errorf("the store may lack addresses: VNI %d is quarantined; back up another reflector", r.server.ListQuarantined()[0].VNI)
	}
	if !c.isTableComplete {
		if !c.isForced {
			if !r.server.Tracker.IsComplete(c.startedAt) || !r.networks.isSynchronized() {
				return false, nil
			}
			if err := r.checkUnreachedRacks(c.startedAt, c.racks); err != nil {
				return false, err
			}
			if c.networkRead != nil && !c.networkRead.IsDone {
				return false, c.checkQuorum()
			}
		}
		c.position, c.networkPosition, c.isTableComplete = r.disk.AddBarrier(), r.disk.GetNetworkPosition(), true
	}
	return r.disk.IsStored(c.position) && r.disk.AreNetworksStored(c.networkPosition), nil
}

// checkQuorum returns an error once the round of networkRead is not expected to succeed.
func (c *Checkpoint) checkQuorum() error {
	vote := &c.reflector.networks.vote
	timeout := maxNetworkReadTime
	if len(vote.member.ListDisconnected())+len(vote.listFailingDisks()) > 0 {
		timeout = networkReadTimeout
	}
	if vote.member.HasConnectedQuorum() && vote.advancedAt.Sub(c.startedAt) < timeout {
		return nil
	}
	return fmt.Errorf("the store may lack networks, and only --force copies it as it is: %s", vote.describeObstacle())
}
