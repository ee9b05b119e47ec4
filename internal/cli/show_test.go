package cli

import (
	"encoding/json"
	"strings"
	"testing"

	"bilvane.example/evpn/internal/admin"
)

func TestWriteRowsGroupsEqualAnswers(t *testing.T) {
	current := json.RawMessage(`{"rack":2,"is_local":false,"next_hops":["10.0.0.1","10.0.0.2"]}`)
	stale := json.RawMessage(`{"rack":1,"next_hops":null,"probe":{"count":3}}`)
	var output strings.Builder
	err := writeRows(&output, []nodeAnswer[admin.Rows]{
		{Node: "switch-0", Result: admin.Rows{current}},
		{Node: "switch-1", Result: admin.Rows{stale}},
		{Node: "switch-2", Result: admin.Rows{current}},
		{Node: "switch-3"},
		{Node: "switch-4", Result: admin.Rows{current}},
	}, true)
	const expected = `NODE                   RACK  LOCAL  NEXT_HOPS           PROBE.COUNT
switch-0 and 2 others  2     false  10.0.0.1, 10.0.0.2  -
switch-1               1     -      -                   3
`
	if err != nil || output.String() != expected {
		t.Errorf("writeRows returned %v and printed:\n%s", err, &output)
	}
}
