package history

// Append adds a record as Log.Visit returned it. record.Time must not precede that of the previous one.
func (r *Recorder) Append(record *Record) {
	switch {
	case record.Kind < KindNextHop:
		r.writeShort(record.Time, record.Kind, record.Flag, record.Key.MAC, uint32(record.Key.VNI), record.Rack)
	case record.Kind < KindSegmentDigest:
		r.writeShort(record.Time, record.Kind, record.Flag, 0, uint32(record.Node), record.Rack)
	default:
		r.writeLong(record)
	}
}

// IsValid reports whether Log.Visit can return a record of this kind.
func (kind Kind) IsValid() bool { return kind >= KindAddress && kind < kindCount }
