package packet

import "bilvane.example/evpn/internal/core/fabric"

// NewRenumbering returns the verdict that the VM with key is to take sequence, that of an earlier VM whose rack has long expired.
// It names no announced version, so a rack process of 0.3 ignores it, and acts on the rejection that follows.
func NewRenumbering(key fabric.Key, sequence fabric.Sequence) Verdict {
	return Verdict{Key: key, WinningSequence: sequence, IsDeleted: true, IsElsewhere: true}
}

// IsRenumbering reports whether verdict is a result of NewRenumbering.
func (verdict *Verdict) IsRenumbering() bool {
	return *verdict == NewRenumbering(verdict.Key, verdict.WinningSequence)
}
