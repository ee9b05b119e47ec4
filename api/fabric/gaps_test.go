package fabric

import (
	"slices"
	"testing"
)

func newGaps(spans ...Span) (gaps Gaps) {
	for _, span := range spans {
		gaps = gaps.Add(span)
	}
	return gaps
}

func TestGapsAdd(t *testing.T) {
	for name, step := range map[string]struct{ added, expected []Span }{
		"empty span":   {[]Span{{5, 5}, {7, 6}}, nil},
		"unordered":    {[]Span{{5, 6}, {1, 2}, {8, 9}}, []Span{{1, 2}, {5, 6}, {8, 9}}},
		"adjacent":     {[]Span{{1, 2}, {2, 3}}, []Span{{1, 3}}},
		"bridging two": {[]Span{{1, 3}, {5, 7}, {9, 10}, {2, 6}}, []Span{{1, 7}, {9, 10}}},
	} {
		gaps := newGaps(step.added...)
		if actual := slices.Collect(gaps.All()); !slices.Equal(actual, step.expected) {
			t.Errorf("%s: got %v, expected %v", name, actual, step.expected)
		}
		if parsed, isValid := ParseGaps([]byte(gaps)); !isValid || parsed != gaps {
			t.Errorf("%s: the encoding is parsed as %v, valid: %t", name, slices.Collect(parsed.All()), isValid)
		}
	}
}

func TestGapsBeyondTheLimitLoseNoInstant(t *testing.T) {
	var gaps Gaps
	for index := range Timestamp(MaxGapCount + 2) {
		gaps = gaps.Add(Span{10 * index, 10*index + 1})
	}
	if spans := slices.Collect(gaps.All()); len(spans) != MaxGapCount || spans[0] != (Span{0, 21}) || spans[1] != (Span{30, 31}) {
		t.Errorf("got %v, expected %d gaps that begin with {0 21} and {30 31}", spans, MaxGapCount)
	}
}

func TestGapsContains(t *testing.T) {
	gaps := newGaps(Span{10, 20}, Span{21, 30})
	for span, expected := range map[Span]bool{{10, 10}: false, {10, 15}: false, {11, 20}: true, {20, 20}: true, {15, 25}: false, {31, 31}: false} {
		if actual := gaps.Contains(span); actual != expected {
			t.Errorf("Contains(%v) is %t, expected %t", span, actual, expected)
		}
	}
}

func TestParseGapsRefusesInvalidData(t *testing.T) {
	first, second := newGaps(Span{1, 5}), newGaps(Span{4, 9})
	for name, data := range map[string]Gaps{"truncated": first[1:], "overlapping": first + second, "descending": newGaps(Span{7, 9}) + first, "reversed": first[8:] + first[:8]} {
		if _, isValid := ParseGaps([]byte(data)); isValid {
			t.Errorf("%s: the data is accepted", name)
		}
	}
}
