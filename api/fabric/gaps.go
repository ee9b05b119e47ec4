package fabric

import (
	"encoding/binary"
	"iter"
	"slices"
)

// Span is the fabric time from Start to End.
type Span struct{ Start, End Timestamp }

// Gaps lists the spans in which a reflector may have accepted records that it has lost since. Each excludes its Start.
// The value is their encoding, in ascending order and without overlaps, so it is immutable and comparable.
type Gaps string

const (
	spanLength = 16
	// MaxGapCount bounds Gaps. Beyond it the two oldest become one, which only reduces what a table can prove.
	MaxGapCount = 64
)

// ParseGaps is the inverse of the conversion to bytes.
func ParseGaps(data []byte) (gaps Gaps, isValid bool) {
	if len(data)%spanLength != 0 || len(data) > MaxGapCount*spanLength {
		return "", false
	}
	gaps, previousEnd := Gaps(data), Timestamp(-1)
	for gap := range gaps.All() {
		if gap.Start <= previousEnd || gap.End <= gap.Start {
			return "", false
		}
		previousEnd = gap.End
	}
	return gaps, true
}

// All yields the gaps in ascending order.
func (gaps Gaps) All() iter.Seq[Span] {
	return func(yield func(Span) bool) {
		readTime := func(data Gaps) Timestamp { return Timestamp(binary.BigEndian.Uint64([]byte(data[:8]))) }
		for rest := gaps; rest != ""; rest = rest[spanLength:] {
			if !yield(Span{readTime(rest), readTime(rest[8:])}) {
				return
			}
		}
	}
}

// Add returns the union of gaps and added, which may be empty.
func (gaps Gaps) Add(added Span) Gaps {
	if added.End <= added.Start {
		return gaps
	}
	var before, after []Span
	for gap := range gaps.All() {
		switch {
		case gap.End < added.Start:
			before = append(before, gap)
		case gap.Start > added.End:
			after = append(after, gap)
		default:
			added = Span{min(gap.Start, added.Start), max(gap.End, added.End)}
		}
	}
	spans := slices.Concat(before, []Span{added}, after)
	if len(spans) > MaxGapCount {
		spans[1].Start, spans = spans[0].Start, spans[1:]
	}
	var data []byte
	for _, span := range spans {
		data = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(data, uint64(span.Start)), uint64(span.End))
	}
	return Gaps(data)
}

// Intersect returns the times up to end that are in both gaps and other.
func (gaps Gaps) Intersect(other Gaps, end Timestamp) (common Gaps) {
	for left := range gaps.All() {
		for right := range other.All() {
			common = common.Add(Span{max(left.Start, right.Start), min(left.End, right.End, end)})
		}
	}
	return common
}

// Contains reports whether every instant of span is in a gap.
func (gaps Gaps) Contains(span Span) bool {
	for gap := range gaps.All() {
		if gap.Start < span.Start && span.End <= gap.End {
			return true
		}
	}
	return false
}
