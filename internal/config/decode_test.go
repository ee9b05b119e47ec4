package config

import (
	"errors"
	"reflect"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"
)

type sampleItem struct {
	At    time.Duration `yaml:"at"`
	Count *int          `yaml:"count"`
}

type sample struct {
	Size     uint32       `yaml:"size"`
	Share    float64      `yaml:"share"`
	IsOneWay bool         `yaml:"one_way"`
	Import   Import       `yaml:"import"`
	Range    [2]int       `yaml:"range"`
	Item     sampleItem   `yaml:"item"`
	Items    []sampleItem `yaml:"items"`
}

func TestDecodeAcceptsEquivalentSpellings(t *testing.T) {
	const plain = "size: 1800\nshare: 0.5\none_way: true\nimport: all\nrange: [2, 4]\nitems:\n  - {at: 1500ms, count: 2}\n"
	expected := sample{
		Size: 1800, Share: 0.5, IsOneWay: true, Import: ImportAll, Range: [2]int{2, 4},
		Items: []sampleItem{{At: 1500 * time.Millisecond, Count: new(2)}},
	}
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(plain)
	if err != nil {
		t.Fatal(err)
	}
	inputs := []string{plain, "\ufeff" + plain, utf16, "---\n" + plain + "---\n", plain + "item:\n", plain + "item: {at: null}"}
	for _, replacement := range [][2]string{
		{"\n", "\r\n"}, {"1800", "1_800"}, {"1800", "1.8e3"}, {"1800", "01800"}, {"1800", "0x708"}, {"1800", `"1800"`},
		{"true", "Yes"}, {"all", "ALL"}, {"1500ms", "1.5 S"}, {"1500ms", "1s 500ms"}, {"0.5", ".5"},
		{"{at: 1500ms, count: 2}", "{<<: {at: 1500ms, count: 7}, count: &two 2}"},
	} {
		inputs = append(inputs, strings.ReplaceAll(plain, replacement[0], replacement[1]))
	}
	for _, input := range inputs {
		var actual sample
		if _, err := Decode("f.yaml", []byte(input), &actual); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("Decode(%q) = %+v, %v", input, actual, err)
		}
	}
}

func TestDecodeAcceptsEveryYAMLTimestamp(t *testing.T) {
	expected := time.Date(2027, 1, 9, 0, 0, 0, 0, time.UTC)
	for _, text := range []string{
		"2027-01-09T00:00:00Z", `"2027-01-09t00:00:00Z"`, "2027-01-09 00:00:00+00:00", "2027-01-09 00:00:00", "2027-01-09",
		"2027-01-09 00:00:00.000000000 Z", "2027-1-8 19:00:00 -5", "2027-01-09T5:30:00+05:30", "2027-01-09 01:00:00 +0100",
	} {
		var actual RetiredRack
		if _, err := Decode("f.yaml", []byte("time: "+text), &actual); err != nil || actual.Time != expected {
			t.Errorf("time %s is decoded as %v with error %v, expected %v", text, actual.Time, err, expected)
		}
	}
	for _, text := range []string{"yesterday", "2027-02-30", "2027-01-09 24:00:00", "2027-01-09 00:00:00 CET"} {
		if _, err := Decode("f.yaml", []byte("time: "+text), new(RetiredRack)); err == nil || !strings.HasPrefix(err.Error(), "f.yaml:1: time: invalid timestamp") {
			t.Errorf("time %s returned %v, expected an invalid timestamp", text, err)
		}
	}
}

func TestDecodeErrorNamesFileLineAndKey(t *testing.T) {
	for input, expected := range map[string]string{
		"size: 1\nitem:\n  att: 1s":           "f.yaml:3: item.att: unknown key; expected one of: at, count",
		"size: 1\n\nsize: 2":                  "f.yaml:3: size: duplicate key, first set on line 1",
		"items:\n  - {at: 1s}\n  - {at: 5}":   `f.yaml:3: items[1].at: invalid duration "5"`,
		"item: {at: 1 5s}":                    `f.yaml:1: item.at: invalid duration "1 5s"`,
		"size: 1.5":                           `f.yaml:1: size: invalid value "1.5": expected an integer from 0 to 4294967295`,
		"size: 1.000":                         `f.yaml:1: size: invalid value "1.000"`,
		"size: -1":                            `f.yaml:1: size: invalid value "-1"`,
		"size: 4294967296":                    `f.yaml:1: size: invalid value "4294967296"`,
		"size:\nshare: 1":                     "f.yaml:1: size: missing value",
		"share: NaN":                          "f.yaml:1: share: invalid number",
		"one_way: 2":                          "f.yaml:1: one_way: invalid boolean",
		"import: some":                        `f.yaml:1: import: invalid value "some": expected one of: local, all`,
		"range: [1]":                          "f.yaml:1: range: expected a list of 2 values, got 1",
		"items: {at: 1s}":                     "f.yaml:1: items: expected a list, got a mapping",
		"items: [null]":                       "f.yaml:1: items[0]: missing value",
		"size: [1]":                           "f.yaml:1: size: expected a single value, got a list",
		"size:\u00a01":                        "f.yaml:1: expected a mapping of keys to values, got \"size:\\u00a01\"; line 1 has a no-break space",
		"size:\u00a01\nshare: 1":              "f.yaml:2: invalid YAML: mapping values are not allowed in this context; line 1 has a no-break space",
		"```yaml\nsize: 1\n```":               "f.yaml:1: invalid YAML: remove the Markdown code fence",
		"\tsize: 1":                           "f.yaml:1: invalid YAML: found character",
		"- 1":                                 "f.yaml:1: expected a mapping",
		"size: 1\n---\nsize: 2":               "f.yaml:2: unexpected second YAML document",
		"size: 1\nitem:\n\tat: 1s":            "f.yaml:3: invalid YAML",
		"item: &self {<<: *self}":             "f.yaml:1: item: alias *self is recursive",
		"item: &item {}\nitems: [*item, 1.5]": "f.yaml:2: items[1]: expected a mapping",
	} {
		if _, err := Decode("f.yaml", []byte(input), new(sample)); err == nil || !strings.HasPrefix(err.Error(), expected) {
			t.Errorf("Decode(%q) returned %v, expected %s", input, err, expected)
		}
	}
}

func TestDocumentFindsLineOfClosestKey(t *testing.T) {
	document, err := Decode("f.yaml", []byte("# comment\nsize: 1\nitems:\n  - at: 1s\n  - count: 1\n    at: 2s\n"), new(sample))
	if err != nil {
		t.Fatal(err)
	}
	for path, expected := range map[string]int{"items[1].at": 6, "items[0].count": 4, "items[9].at": 3, "share": 2} {
		if line := document.GetLine(path); line != expected {
			t.Errorf("GetLine(%q) = %d, expected %d", path, line, expected)
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add("router_id: 10.0.0.1\nasn: 1\ndata_dir: d\nallow: [10.0.0.0/8]\nlab: {name: a}")
	f.Add("mesh: [&a {router_id: 1.1.1.1, address: '1.1.1.1:1'}]\nswitches: [{<<: [*a], racks: [1]}]")
	f.Fuzz(func(t *testing.T, input string) {
		for _, target := range []nodeConfig{new(Reflector), new(Switch), new(RackHost)} {
			target.ApplyDefaults()
			document, err := Decode("f.yaml", []byte(input), target)
			if err == nil {
				err = target.Validate(document.Errorf)
			}
			if invalid, isLocated := errors.AsType[*Error](err); err != nil && !strings.HasPrefix(err.Error(), "f.yaml:") || isLocated && invalid.Line < 1 {
				t.Errorf("error without a location: %v", err)
			}
		}
	})
}

func TestBoundOnAliasesGrowsWithTheFile(t *testing.T) {
	for elementCount, isValid := range map[int]bool{4: true, 40: false} {
		var target struct {
			Lists [][]int `yaml:"lists"`
		}
		text := "lists:\n  - &shared [" + strings.Repeat("1, ", elementCount) + "]\n" + strings.Repeat("  - *shared\n", minAliasedValues/4)
		if _, err := Decode("f.yaml", []byte(text), &target); isValid != (err == nil) {
			t.Errorf("with %d elements per alias: %v", elementCount, err)
		}
	}
}
