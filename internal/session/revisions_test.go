package session

import (
	"errors"
	"testing"

	"bilvane.example/evpn/internal/bgp"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/wire"
)

func TestRevisionEndsSessionWithOutdatedPeer(t *testing.T) {
	end := newEndpoint(Config{RouterID: 2, IsPassive: true})
	if err := end.session.Receive(start, bgp.AppendKeepalive(encodeOpen(func(*bgp.Open) {})), end); err != nil {
		t.Fatal(err)
	}
	record := fabric.Address{Key: fabric.Key{VNI: 1, MAC: 2}, Sequence: 1, Rack: 1}
	end.session.Send(&wire.Addresses{Records: []fabric.Address{record}})
	if end.takeOutput(); !end.session.IsEstablished() {
		t.Fatal("an address without a revision has closed the session")
	}
	record.Revision = 5
	end.session.Send(&wire.Addresses{Records: []fabric.Address{record}})
	end.session.Send(&wire.Barrier{ID: 1})
	requireNotification(t, end, bgp.CeaseRejected)
	if _, err := end.session.Advance(start); !errors.Is(err, ErrOutdatedPeer) {
		t.Errorf("Advance returns %v, expected %v", err, ErrOutdatedPeer)
	}

	active, passive := connectPair(t, nil)
	active.session.Send(&wire.Addresses{Records: []fabric.Address{record}})
	if err := passive.session.Receive(start, active.takeOutput(), passive); err != nil || len(passive.records) != 1 || passive.records[0] != record {
		t.Errorf("a current peer has received %v with error %v, expected %v", passive.records, err, record)
	}
}
