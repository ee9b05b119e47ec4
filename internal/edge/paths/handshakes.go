package paths

import (
	"time"

	"bilvane.example/evpn/api/fabric"
)

// Other switches learn from the attachment records of a new process that it lacks their keys. A switch without reflectors
// gets no record, so the new process starts the handshake with it (journal/sealed-datagrams.md).

// The rounds cover lost hellos, and a switch that is cut off just before the records reach it.
const handshakeRoundCount, handshakeRoundInterval = 8, 250 * time.Millisecond

// StartHandshakes holds the state of the rounds that follow the first synchronization.
type StartHandshakes struct {
	roundCount  int
	nextRoundAt fabric.Instant
}

// Advance reports no deadline, because BFD wakes the switch often enough.
func (handshakes *StartHandshakes) Advance(now fabric.Instant, s *Selector) {
	if handshakes.roundCount == handshakeRoundCount || s.Sealing == nil || !s.HasTable || !s.topology.hasView || now < handshakes.nextRoundAt {
		return
	}
	handshakes.roundCount, handshakes.nextRoundAt = handshakes.roundCount+1, now.Add(handshakeRoundInterval)
	for _, r := range s.topology.remoteList {
		if !r.IsReachable() && len(r.racks) > 0 && !r.Endpoint.IsThirdParty() {
			s.Sealing.StartHandshake(r.Endpoint)
		}
	}
}
