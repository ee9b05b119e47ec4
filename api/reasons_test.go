package api

import (
	"os"
	"strings"
	"testing"
)

func TestSummaryNamesPeersAndLinks(t *testing.T) {
	const peer = 10<<24 | 1
	for expected, reasons := range map[string]Reasons{
		"":                                       nil,
		"no session with 10.0.0.1":               {{Kind: ReasonSessionDown, Peer: peer}},
		"the link to rack 3 is down":             {{Kind: ReasonLinkDown, Rack: 3}},
		"the link of rack 3 to 10.0.0.1 is down": {{Kind: ReasonLinkDown, Rack: 3, Peer: peer}},
		"catching up; later_kind; unacknowledged routes: 7; and 2 more": {
			{Kind: ReasonCatchingUp}, {Kind: "later_kind"}, {Kind: ReasonRoutesUnacknowledged, Count: 7}, {Kind: ReasonDrained}, {Kind: ReasonIsolated},
		},
	} {
		if summary := reasons.String(); summary != expected {
			t.Errorf("the summary is %q, expected %q", summary, expected)
		}
	}
}

func TestEveryReasonIsDocumented(t *testing.T) {
	manual, err := os.ReadFile("../docs/operations.md")
	if err != nil {
		t.Fatal(err)
	}
	for kind := range reasonTemplates {
		if !strings.Contains(string(manual), "`"+string(kind)+"`") {
			t.Errorf("docs/operations.md lacks the reason %s", kind)
		}
	}
}
