package replica

import (
	"math"
	"math/bits"

	"bilvane.example/evpn/internal/fabric"
)

// A reflector without a peer acknowledges alone. If it then loses its disk, the others have intact tables that never had
// the record, so its absence there proves no deletion. Only the switches of its rack can tell.

// recordLostSource precedes the end of a feed's confirmation, because its reflector has restarted or was removed.
func (c *Client) recordLostSource(imported *Import) {
	if imported.hasLostSource {
		return
	}
	isReplicated := func(holders feedMask) bool { return bits.OnesCount64(uint64(holders)) > 1 }
	if imported.hasLostSource, imported.replicatedUntil = true, 0; !isReplicated(imported.confirmed) {
		return
	}
	imported.replicatedUntil = math.MaxInt64
	for change := range c.pending.listChanges(imported.VNI()) {
		if !change.record.IsWithdrawn() && !isReplicated(imported.confirmed&^change.owed) {
			imported.replicatedUntil = min(imported.replicatedUntil, change.record.GetClaimTime())
		}
	}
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
