package replica

import "bilvane.example/evpn/api/fabric"

// A reflector that has copied an old disk's records does not know for how long that disk has held them, so its own inquiry can
// prove less than the holder's. Every reflector therefore remembers the denials (journal/bugs/copy-of-old-disk-loses-its-evidence.md).

// maxRetainedDenialCount bounds retainedDenials, at about 100 bytes each.
const maxRetainedDenialCount = 1 << 18

// retainedDenials holds the latest denied claim of each key.
type retainedDenials map[unverifiedKey]fabric.Timestamp

func (denials *retainedDenials) add(denied unverifiedRecord) {
	if *denials == nil {
		*denials = retainedDenials{}
	}
	if claimedAt, isKnown := (*denials)[denied.getKey()]; isKnown || len(*denials) < maxRetainedDenialCount {
		(*denials)[denied.getKey()] = max(claimedAt, denied.getClaimTime())
	}
}

// isWithdrawn reports whether the table proves the withdrawal of record, or lacks it after a denial. held is as in wire.Origin.
func (s *Server) isWithdrawn(record unverifiedRecord, held fabric.Span) bool {
	segment := s.GetTable(record.getKey().VNI)
	deniedAt, isDenied := s.denials[record.getKey()]
	return s.retention.getHistory().provesWithdrawal(segment, record, held) || isDenied && deniedAt == record.getClaimTime() && record.compareWith(segment) == relationAbsent
}

// expireDenials forgets the denials once no reflector can have an old record of its own.
func (s *Server) expireDenials() {
	if s.denials == nil || !s.IsWhole() || len(s.unverifiedRecords.byKey) > 0 {
		return
	}
	for _, p := range s.reflectors {
		if !p.isIntroduced || p.verifiedAt <= s.retention.watermark {
			return
		}
	}
	s.denials = nil
}
