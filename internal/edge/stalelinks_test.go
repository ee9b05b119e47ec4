package edge

import (
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
)

func TestLinkThatItsHeardSwitchLacksIsForgotten(t *testing.T) {
	request, end := &wire.AttachmentRequest{Digests: fabric.AttachmentDigests{remoteRack: 1}}, &wire.Signal{Kind: wire.AttachmentsSent}
	record := &wire.Attachments{Records: []fabric.Attachment{remoteAttachment}}
	for name, test := range map[string]struct {
		messages []wire.Message
		isKept   bool
	}{
		"the reflector lacks the link":  {[]wire.Message{request, end}, false},
		"its group is equal":            {[]wire.Message{&wire.AttachmentRequest{}, end}, true},
		"it has the link":               {[]wire.Message{request, record, end}, true},
		"the link follows":              {[]wire.Message{request, end, record}, true},
		"its records are still to come": {[]wire.Message{request}, true},
		"it does not hear the switch":   {[]wire.Message{request, end, &wire.Reachability{Removed: []fabric.RouterID{remoteSwitch.RouterID}}}, true},
	} {
		f := newConvergedFixture(t)
		f.send(test.messages...)
		f.RunFor(5 * time.Second)
		if isKept := f.edge.paths.FindRack(remoteRack).CountMembers() == 1; isKept != test.isKept {
			t.Errorf("%s: the link is kept: %t, expected %t", name, isKept, test.isKept)
		}
		if f.send(record); f.edge.paths.FindRack(remoteRack).CountMembers() != 1 {
			t.Errorf("%s: the same record has not restored the link", name)
		}
	}
}
