package replica

import (
	"math"
	"math/bits"

	"bilvane.example/evpn/internal/fabric"
)

// A reflector without a peer acknowledges alone. If it then loses its disk, the others have intact tables that never had
// the record, so its absence there proves no deletion. Only the switches of its rack can tell.

// recordLostSource precedes the end of a feed's confirmation, because its reflector has restarted or was removed.
// An earlier loss has ended a confirmation too, so it has decided on the records from before it.
func (c *Client) recordLostSource(imported *Import) {
	replicatedUntil := c.findReplicatedTime(imported)
	if imported.hasLostSource {
		replicatedUntil = min(imported.replicatedUntil, max(replicatedUntil, imported.oldestClaimSinceLoss))
	}
	imported.hasLostSource, imported.replicatedUntil, imported.oldestClaimSinceLoss = true, replicatedUntil, math.MaxInt64
}

// findReplicatedTime returns a time such that two reflectors have each record of imported with an earlier claim time.
func (c *Client) findReplicatedTime(imported *Import) fabric.Timestamp {
	isReplicated := func(holders feedMask) bool { return bits.OnesCount64(uint64(holders)) > 1 }
	if !isReplicated(imported.confirmed) {
		return 0
	}
	until := fabric.Timestamp(math.MaxInt64)
	for change := range c.pending.listChanges(imported.VNI()) {
		if !change.record.IsWithdrawn() && !isReplicated(imported.confirmed&^change.owed) {
			until = min(until, change.record.GetClaimTime())
		}
	}
	return until
}

// mayBeOnlyCopy reports whether record, which the answers lack, may have been lost with one reflector, and its rack's switches
// have not had sweepDelay to advertise it again.
func (c *Client) mayBeOnlyCopy(now fabric.Instant, imported *Import, record *fabric.Address) bool {
	st := imported.staging
	if !imported.hasLostSource || record.GetClaimTime() < imported.replicatedUntil || now.Sub(st.sweepAt) >= MaxSwitchAbsence {
		return false
	}
	if c.host.IsRackUnheard(record.Rack) {
		if st.rackAwaitedUntil == nil {
			st.rackAwaitedUntil = map[fabric.RackID]fabric.Instant{}
		}
		st.rackAwaitedUntil[record.Rack] = now.Add(announcementTime + sweepDelay)
	}
	return now < st.rackAwaitedUntil[record.Rack]
}
