package reflector

import (
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
)

func TestOnlyAMoveFromItsRackEndsAFeedsPause(t *testing.T) {
	f := newFixture(t)
	link := fabric.Attachment{Rack: 1, Switch: firstSwitch.RouterID, Endpoint: firstSwitch.Address, Sequence: 1, State: fabric.LinkUp}
	f.send(f.first, &wire.Attachments{Records: []fabric.Attachment{link}}, newJoin(1), newUpdate(newAddress(1, 1, 1, 1)))
	var received []fabric.Address
	f.first.OnMessage = func(message wire.Message) {
		if update, isUpdate := message.(*wire.Addresses); isUpdate {
			received = append(received, update.Records...)
		}
	}
	f.reflector.feed.clientPacing.movesAt = f.Now.Add(time.Minute)
	if f.send(f.second, newUpdate(newAddress(1, 2, 2, 1))); len(received) > 0 {
		t.Fatalf("a new address of another rack ended the pause: %v", received)
	}
	if f.send(f.second, newUpdate(newAddress(1, 1, 2, 2))); !slices.ContainsFunc(received, func(record fabric.Address) bool { return record.Sequence == 2 }) {
		t.Errorf("the old rack's switch got %v, expected the move", received)
	}
}
