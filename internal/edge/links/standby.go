package links

import (
	"bilvane.example/evpn/internal/link/bfd"
)

// Reach is the share of an isolation check's witnesses that answered. Racks rank their links by it.
type Reach uint8

const (
	ReachTwoThirds Reach = iota
	ReachHalf
	ReachThird
	ReachSome
	ReachNone
)

// IsMinority reports whether fewer than half of the witnesses answered.
func (r Reach) IsMinority() bool { return r > ReachHalf }

// IsIsolated reports whether no switch answered.
func (r Reach) IsIsolated() bool { return r == ReachNone }

// getDiagnostic returns the worst reason for standby, by which a rack ranks its standby links.
func (s *Set) getDiagnostic() bfd.Diagnostic {
	reach := s.topology.GetReach()
	if !s.topology.KnowsOtherSwitch() && !s.IsMeshComplete() {
		// The table is from a reflector that is cut off too, and there is no witness to ask.
		reach = ReachNone
	}
	// A reflector that still recovers takes the rack's routes.
	isCutOff := !s.IsServing && !s.IsOnline
	switch {
	case isCutOff && reach == ReachNone:
		return bfd.EchoFunctionFailed
	case reach == ReachNone:
		return bfd.DetectionTimeExpired
	case isCutOff && reach != ReachTwoThirds:
		return bfd.PathDown
	case reach == ReachSome:
		return bfd.ReverseConcatenatedPathDown
	case isCutOff:
		return bfd.ConcatenatedPathDown
	case reach == ReachThird || !s.IsServing:
		return bfd.NeighborSignaledDown
	case s.isDrained:
		return bfd.AdministrativelyDown
	}
	return bfd.NoDiagnostic
}

// isStandby does not include the loss of the reflectors, which other switches learn as unreachability.
// Otherwise a restart of all reflectors would change every attachment of the fabric twice.
func (s *Set) isStandby() bool {
	return s.topology.GetReach().IsMinority() || s.isDrained || !s.HasFilledTable
}
