package packet

import "bilvane.example/evpn/api/fabric"

// NewRenumbering returns the ack that the VM with key is to take sequence, that of an earlier VM whose rack has long expired.
// It names no announced version, so a rack process of 0.3 ignores it, and acts on the rejection that follows.
func NewRenumbering(key fabric.Key, sequence fabric.Sequence) Ack {
	return Ack{Key: key, WinningSequence: sequence, IsDeleted: true, IsElsewhere: true}
}

// IsRenumbering reports whether ack is a result of NewRenumbering.
func (ack *Ack) IsRenumbering() bool {
	return *ack == NewRenumbering(ack.Key, ack.WinningSequence)
}
