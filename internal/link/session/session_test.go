package session

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/bgp"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/core/node"
)

const start fabric.Instant = 1

// endpoint is the network and the handler of one session.
type endpoint struct {
	node.Network
	session *Session
	output  []byte
	// peer is recorded only if SetPeer precedes the first Write.
	peer                       fabric.Endpoint
	hasWritten, closeOnMessage bool
	closeCount, establishCount int
	records                    []fabric.Address
}

func (end *endpoint) Write(_ node.ConnectionID, data []byte) {
	end.output, end.hasWritten = append(end.output, data...), true
}

func (end *endpoint) SetPeer(_ node.ConnectionID, peer fabric.Endpoint) {
	if !end.hasWritten {
		end.peer = peer
	}
}

func (end *endpoint) Close(node.ConnectionID) { end.closeCount++ }

func (end *endpoint) HandleEstablished(fabric.Instant) { end.establishCount++ }

func (end *endpoint) HandleMessage(_ fabric.Instant, message wire.Message) {
	if addresses, isAddresses := message.(*wire.Addresses); isAddresses {
		end.records = append(end.records, addresses.Records...)
	}
	if end.closeOnMessage {
		end.session.Close(nil)
	}
}

func (end *endpoint) takeOutput() []byte {
	output := end.output
	end.output = nil
	return output
}

type standardEndpoint struct {
	*endpoint
	types []bgp.MessageType
}

func (end *standardEndpoint) HandleStandardMessage(_ fabric.Instant, messageType bgp.MessageType, _ []byte) error {
	end.types = append(end.types, messageType)
	return nil
}

func newEndpoint(config Config) *endpoint {
	end := &endpoint{}
	config.ASN, config.Capability = 65000, wire.Capability{Role: wire.RoleSwitch, Endpoint: fabric.Endpoint{IP: 9, Port: uint16(config.RouterID)}}
	end.session = New(config, end, 1, start)
	return end
}

func connectPair(t rapid.TB, buffers *Buffers) (active, passive *endpoint) {
	active, passive = newEndpoint(Config{RouterID: 1, HoldTime: 9 * time.Second}), newEndpoint(Config{RouterID: 2, IsPassive: true, Buffers: buffers})
	for range 2 {
		if err := errors.Join(passive.session.Receive(start, active.takeOutput(), passive), active.session.Receive(start, passive.takeOutput(), active)); err != nil {
			t.Fatalf("handshake: %v", err)
		}
	}
	if active.establishCount != 1 || passive.establishCount != 1 || passive.peer.Port != 1 || active.session.Peer().Capability.Endpoint.Port != 2 {
		t.Fatalf("the handshake left %+v and %+v", active, passive)
	}
	return active, passive
}

// requireNotification checks that the session has closed once, after a NOTIFICATION with code.
func requireNotification(t *testing.T, end *endpoint, code bgp.ErrorCode) {
	t.Helper()
	reader := newEndpoint(Config{RouterID: 7})
	peerError, _ := errors.AsType[*PeerError](reader.session.Receive(start, end.output, reader))
	if peerError == nil || peerError.Notification.Code != code || end.closeCount != 1 || reader.closeCount != 1 {
		t.Fatalf("session sent %v and closed %d times, expected %v", peerError, end.closeCount, code)
	}
}

func TestInterleavedStreamsSplitAtAnyOffset(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		records := make([]fabric.Address, rapid.IntRange(1, 3000).Draw(t, "count"))
		for index := range records {
			records[index] = fabric.Address{Key: fabric.Key{VNI: 1, MAC: fabric.MAC(index)}, Rack: 1}
		}
		buffers, receivers, streams := new(Buffers), [2]*endpoint{}, [2][]byte{}
		for index := range receivers {
			var sender *endpoint
			sender, receivers[index] = connectPair(t, buffers)
			sender.session.Send(&wire.Addresses{Records: records[:index]})
			sender.session.Send(&wire.Addresses{Records: records[index:]})
			streams[index] = sender.output
		}
		for turn := 0; len(streams[0])+len(streams[1]) > 0; turn = 1 - turn {
			length := min(len(streams[turn]), rapid.SampledFrom([]int{1, 18, 19, 5000, 70000}).Draw(t, "length"))
			if err := receivers[turn].session.Receive(start, streams[turn][:length], receivers[turn]); err != nil {
				t.Fatal(err)
			}
			streams[turn] = streams[turn][length:]
		}
		for _, receiver := range receivers {
			if !slices.Equal(receiver.records, records) || receiver.session.partial != nil {
				t.Fatalf("received %d of %d records, and retained %d bytes", len(receiver.records), len(records), cap(receiver.session.partial))
			}
		}
	})
}

func TestTimers(t *testing.T) {
	active, passive := connectPair(t, nil)
	deadline, _ := passive.session.Advance(start)
	if _, err := passive.session.Advance(deadline); err != nil || deadline.Sub(start) != 3*time.Second || len(passive.output) != bgp.HeaderLength {
		t.Fatalf("expected a KEEPALIVE after 3 s, got %x after %s: %v", passive.output, deadline.Sub(start), err)
	}
	if err := active.session.Receive(deadline, passive.takeOutput(), active); err != nil {
		t.Fatal(err)
	}
	expiry := start.Add(9 * time.Second)
	if _, err := active.session.Advance(expiry); err != nil {
		t.Fatalf("the KEEPALIVE did not restart the hold timer: %v", err)
	}
	_, _ = passive.session.Advance(expiry)
	requireNotification(t, passive, bgp.ErrorHoldTimerExpired)

	silent := newEndpoint(Config{RouterID: 2, IsPassive: true})
	_, _ = silent.session.Advance(start.Add(DefaultOpenTimeout))
	requireNotification(t, silent, bgp.ErrorHoldTimerExpired)
}

func encodeOpen(change func(*bgp.Open)) []byte {
	open := bgp.Open{ASN: 65000, RouterID: 1, Capabilities: bgp.Capabilities{
		Families: []bgp.Family{bgp.FamilyEVPN}, HasFourOctetAS: true, HasExtendedMessage: true,
		Unknown: []bgp.RawCapability{(&wire.Capability{Version: wire.Version, Role: wire.RoleSwitch}).Encode()},
	}}
	change(&open)
	return open.AppendTo(nil)
}

func TestRefusals(t *testing.T) {
	for _, testCase := range []struct {
		input  []byte
		code   bgp.ErrorCode
		reason string
	}{
		{encodeOpen(func(open *bgp.Open) { open.Unknown[0].Value[4] = 77 }), bgp.ErrorUnsupportedCapability, "version 77"},
		{encodeOpen(func(open *bgp.Open) { open.Unknown = nil }), bgp.ErrorUnsupportedCapability, "fabric capability"},
		{encodeOpen(func(open *bgp.Open) { open.Families = nil }), bgp.ErrorUnsupportedCapability, "EVPN family"},
		{encodeOpen(func(open *bgp.Open) { open.ASN = 1 }), bgp.ErrorBadPeerAS, "ASN 1"},
		{encodeOpen(func(open *bgp.Open) { open.RouterID = 2 }), bgp.ErrorBadIdentifier, "local router ID"},
		{encodeOpen(func(open *bgp.Open) { open.HoldSeconds = 2 }), bgp.ErrorBadHoldTime, "hold time"},
		{encodeOpen(func(*bgp.Open) {}), bgp.CeaseRejected, "not configured"},
		{bgp.AppendKeepalive(nil), bgp.ErrorUnexpectedMessage + 1, "open_sent"},
		{[]byte("GET / HTTP/1.1\r\nHost: reflector\r\n"), bgp.ErrorNotSynchronized, "marker"},
		{bgp.BeginMessage(nil, bgp.TypeOpen), bgp.ErrorBadLength, "length 0"},
		{append(bytes.Repeat([]byte{0xff}, 16), 0x10, 0x01, byte(bgp.TypeOpen)), bgp.ErrorBadLength, "length 4097"},
	} {
		end := newEndpoint(Config{RouterID: 2, IsPassive: true, Admit: func(Peer) error { return errors.New("not configured") }})
		if err := end.session.Receive(start, testCase.input, end); err == nil || !strings.Contains(err.Error(), testCase.reason) {
			t.Errorf("error is %v, expected it to contain %q", err, testCase.reason)
		}
		requireNotification(t, end, testCase.code)
	}
}

func TestMalformedMessageIsCountedAndHandlerCanClose(t *testing.T) {
	active, passive := connectPair(t, nil)
	passive.closeOnMessage = true
	for vni := range fabric.VNI(3) {
		active.session.Send(&wire.Addresses{Records: []fabric.Address{{Key: fabric.Key{VNI: vni}, Rack: 1}}})
	}
	err := passive.session.Receive(start, active.output, passive)
	if err != nil || len(passive.records) != 1 || passive.session.Counters().Malformed != 1 || passive.session.LastSkipError() == nil {
		t.Fatalf("received %v with counters %+v: %v", passive.records, passive.session.Counters(), err)
	}
}

func TestStandardPeer(t *testing.T) {
	end := &standardEndpoint{endpoint: newEndpoint(Config{RouterID: 2, IsPassive: true})}
	input := bgp.AppendEndOfRIB(bgp.AppendKeepalive(encodeOpen(func(open *bgp.Open) { open.Unknown = nil })), bgp.FamilyEVPN)
	err := end.session.Receive(start, bgp.RouteRefresh{Family: bgp.FamilyEVPN}.AppendTo(input), end)
	if err != nil || !slices.Equal(end.types, []bgp.MessageType{bgp.TypeUpdate, bgp.TypeRouteRefresh}) {
		t.Fatalf("handler received %v: %v", end.types, err)
	}
	end.takeOutput()
	end.session.Send(&wire.Barrier{})
	if deadline, _ := end.session.Advance(start); deadline != fabric.Never || len(end.output) > 0 {
		t.Fatalf("a standard peer with hold time zero has deadline %d and was sent %x", deadline, end.output)
	}
	_ = end.session.Receive(start, wire.NewEncoder(1, 1).Append(nil, &wire.Barrier{}), end)
	requireNotification(t, end.endpoint, bgp.ErrorBadType)
}

func FuzzReceive(f *testing.F) {
	f.Add(wire.NewEncoder(1, 1).Append(bgp.AppendKeepalive(encodeOpen(func(*bgp.Open) {})), &wire.Barrier{}), uint8(7))
	f.Fuzz(func(t *testing.T, stream []byte, length uint8) {
		end := newEndpoint(Config{RouterID: 2, IsPassive: true})
		errorCount := 0
		for data := range slices.Chunk(stream, int(length)+1) {
			if end.session.Receive(start, data, end) != nil {
				errorCount++
			}
		}
		if errorCount != end.closeCount || errorCount > 1 {
			t.Fatalf("%d errors closed the connection %d times", errorCount, end.closeCount)
		}
	})
}
