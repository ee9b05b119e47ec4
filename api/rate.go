package api

import (
	"math"
	"regexp"
	"strconv"
	"strings"
)

// BitRate is in bits per second, of Ethernet frames without their preamble and checksum.
type BitRate uint64

// The range of Policy.EgressRate.
const (
	MinEgressRate BitRate = 100_000
	MaxEgressRate BitRate = 1_000_000_000_000
)

var ratePrefixes = []string{"", "k", "M", "G", "T"}

// ParseBitRate accepts a decimal number with a unit from bit to Tbit, in any letter case and optionally with /s, or 0.
// It refuses bps, which means bytes in tc and bits elsewhere.
func ParseBitRate(text string) (BitRate, error) {
	normalized := strings.ToLower(strings.TrimSpace(text))
	if normalized == "0" {
		return 0, nil
	}
	if match := regexp.MustCompile(`^(\d{1,13}(?:\.\d+)?)\s*([kmgt]?)bits?(?:/s)?$`).FindStringSubmatch(normalized); match != nil {
		// The pattern admits only valid numbers.
		value, _ := strconv.ParseFloat(match[1], 64)
		for index := 0; !strings.EqualFold(ratePrefixes[index], match[2]); index++ {
			value *= 1000
		}
		if value == 0 || value >= float64(MinEgressRate) && value <= float64(MaxEgressRate) {
			return BitRate(math.Round(value)), nil
		}
	}
	return 0, Errorf(CodeInvalid, "invalid rate %q: expected %v to %v, such as 100Mbit or 2.5Gbit, or 0 for no limit", text, MinEgressRate, MaxEgressRate)
}

// String returns a text that ParseBitRate accepts.
func (rate BitRate) String() string {
	index, unit := 0, 1.0
	for ; index < len(ratePrefixes)-1 && float64(rate) >= 1000*unit; index++ {
		unit *= 1000
	}
	return strconv.FormatFloat(float64(rate)/unit, 'f', -1, 64) + ratePrefixes[index] + "bit"
}
