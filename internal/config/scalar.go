package config

import (
	"cmp"
	"encoding"
	"fmt"
	"math"
	"reflect"
	"regexp"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"
)

// ParseEnum returns the choice that equals text, ignoring letter case and treating a hyphen or a
// space as an underscore. An enum type calls it from its UnmarshalText.
func ParseEnum[Enum ~string](text string, choices ...Enum) (Enum, error) {
	normalized := strings.NewReplacer("-", "_", " ", "_").Replace(strings.TrimSpace(text))
	names := make([]string, len(choices))
	for index, choice := range choices {
		if strings.EqualFold(normalized, string(choice)) {
			return choice, nil
		}
		names[index] = string(choice)
	}
	return "", fmt.Errorf("invalid value %q: expected one of: %s", text, strings.Join(names, ", "))
}

// ParseDuration is time.ParseDuration, but ignores letter case and a space next to a unit.
func ParseDuration(text string) (time.Duration, error) {
	compact := regexp.MustCompile(`\s*([a-zµ]+)\s*`).ReplaceAllString(strings.ToLower(strings.TrimSpace(text)), "$1")
	duration, err := time.ParseDuration(compact)
	if err != nil {
		return 0, fmt.Errorf("invalid duration %q: expected a number and a unit (ns, us, ms, s, m or h), such as 50ms or 1m30s", text)
	}
	return duration, nil
}

// decodeScalar parses the text of node by the type of target, so quotes make no difference.
func decodeScalar(node *yaml.Node, target reflect.Value) error {
	if node.Kind != yaml.ScalarNode {
		return fmt.Errorf("expected a single value, got %s", describeNode(node))
	}
	text := strings.TrimSpace(node.Value)
	switch pointer := target.Addr().Interface().(type) {
	case *time.Time:
		return decodeTimestamp(text, pointer)
	case encoding.TextUnmarshaler:
		return pointer.UnmarshalText([]byte(text))
	case *time.Duration:
		duration, err := ParseDuration(text)
		*pointer = duration
		return err
	}
	switch {
	case target.CanInt() || target.CanUint():
		return decodeInteger(text, target)
	case target.CanFloat():
		number, err := strconv.ParseFloat(strings.ReplaceAll(text, "_", ""), 64)
		if err != nil || math.IsNaN(number) || math.IsInf(number, 0) {
			return fmt.Errorf("invalid number %q: expected a decimal such as 0.25", text)
		}
		target.SetFloat(number)
	case target.Kind() == reflect.Bool:
		return decodeBoolean(text, target)
	case target.Kind() == reflect.String:
		target.SetString(node.Value)
	default:
		return fmt.Errorf("unsupported field type %s", target.Type())
	}
	return nil
}

// timestampPattern matches the forms of yaml.org/type/timestamp.html. Its groups are the date, the time of day, and the sign, hours and minutes of the zone.
var timestampPattern = regexp.MustCompile(`^(\d{4}-\d\d?-\d\d?)(?:(?:[Tt]|\s+)(\d\d?:\d\d:\d\d(?:\.\d+)?)\s*(?:[Zz]|([-+])(\d\d?)(?::?(\d\d))?)?)?$`)

// decodeTimestamp takes a timestamp without a zone as UTC.
func decodeTimestamp(text string, target *time.Time) error {
	if groups := timestampPattern.FindStringSubmatch(text); groups != nil {
		normalized := fmt.Sprintf("%s %s %s%02s%02s", groups[1], cmp.Or(groups[2], "00:00:00"), cmp.Or(groups[3], "+"), groups[4], groups[5])
		if timestamp, err := time.Parse("2006-1-2 15:04:05 -0700", normalized); err == nil {
			*target = timestamp.UTC()
			return nil
		}
	}
	return fmt.Errorf("invalid timestamp %q: expected a date and a time, such as 2027-01-10T18:00:00Z", text)
}

func decodeBoolean(text string, target reflect.Value) error {
	switch strings.ToLower(text) {
	case "true", "yes", "on":
		target.SetBool(true)
	case "false", "no", "off":
		target.SetBool(false)
	default:
		return fmt.Errorf("invalid boolean %q: expected true or false", text)
	}
	return nil
}

// NormalizeInteger returns the arguments of strconv.ParseInt for 1_800_000, 1.8e6, 12.0 or 0x2a. As in
// YAML 1.2, 010 is ten. Files and flags both use it, so that one spelling has one meaning.
func NormalizeInteger(text string) (digits string, base int) {
	digits, base = strings.TrimPrefix(strings.ToLower(strings.ReplaceAll(strings.TrimSpace(text), "_", "")), "+"), 10
	if hexDigits, isHexadecimal := strings.CutPrefix(digits, "0x"); isHexadecimal {
		digits, base = hexDigits, 16
	} else if strings.ContainsAny(digits, ".e") {
		// 1.000 is one thousand in many locales.
		isAmbiguous := strings.HasSuffix(digits, ".000")
		number, err := strconv.ParseFloat(digits, 64)
		if err == nil && !isAmbiguous && number == math.Trunc(number) && math.Abs(number) < 1<<53 {
			digits = strconv.FormatFloat(number, 'f', 0, 64)
		}
	}
	return digits, base
}

// ParseUnsigned parses an integer of up to 32 bits in any spelling of NormalizeInteger.
func ParseUnsigned(text string) (uint64, error) {
	digits, base := NormalizeInteger(text)
	return strconv.ParseUint(digits, base, 32)
}

func decodeInteger(text string, target reflect.Value) error {
	digits, base := NormalizeInteger(text)
	bitCount := target.Type().Bits()
	if target.CanUint() {
		number, err := strconv.ParseUint(digits, base, bitCount)
		if err != nil {
			return fmt.Errorf("invalid value %q: expected an integer from 0 to %d", text, uint64(math.MaxUint64)>>(64-bitCount))
		}
		target.SetUint(number)
		return nil
	}
	number, err := strconv.ParseInt(digits, base, bitCount)
	if err != nil {
		return fmt.Errorf("invalid value %q: expected a %d-bit integer without separators", text, bitCount)
	}
	target.SetInt(number)
	return nil
}
