package rack

import (
	"cmp"

	"bilvane.example/evpn/api/fabric"
)

// renumber gives a managed VM the sequence of packet.NewRenumbering, and reports whether that is higher than its own. The claim keeps its time.
func (entry *vm) renumber(sequence fabric.Sequence) bool {
	if sequence <= entry.sequence {
		return false
	}
	entry.sequence, entry.revision = sequence, cmp.Or(entry.revision, fabric.Timestamp(entry.sequence))
	entry.lowerAcceptance(acceptanceOutdated)
	return true
}
