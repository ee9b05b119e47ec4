package scenario

import (
	"slices"
	"testing"
)

func TestIndexWithLeadingZeroIsDecimal(t *testing.T) {
	parsed, err := Parse("f.yaml", []byte("topology: {switches: 12}\nfaults: [{at: 1s, for: 1s, action: kill, target: {role: switch, index: [010, 09]}}]"))
	if err != nil {
		t.Fatal(err)
	}
	if indexes := parsed.Faults[0].Target.Index; !slices.Equal(indexes, Indexes{10, 9}) {
		t.Errorf("index is %v, expected [10 9]", indexes)
	}
}
