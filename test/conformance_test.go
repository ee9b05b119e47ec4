package test

import (
	"bytes"
	"encoding/hex"
	"errors"
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/internal/codec/bgp"
)

// rawSpeaker is a standard session on which a test writes any message.
type rawSpeaker struct {
	t *testing.T
	net.Conn
}

func startSpeakerReflector(t *testing.T, settings string) *testFabric {
	nodes := newTestFabric(t)
	nodes.startNode("reflector", "reflector", reflectorConfig+"allow: [127.0.0.0/8]\n"+settings)
	nodes.waitForLog("reflector", "started")
	return nodes
}

// connectSpeaker returns once the session is established. restart may be nil.
func (nodes *testFabric) connectSpeaker(restart *bgp.GracefulRestart) *rawSpeaker {
	connection, err := net.Dial("tcp", nodes.address+":1790")
	if err != nil {
		nodes.t.Fatal(err)
	}
	nodes.t.Cleanup(func() { connection.Close() })
	speaker := &rawSpeaker{nodes.t, connection}
	open := bgp.Open{ASN: 65000, RouterID: 0x0a090909, Capabilities: bgp.Capabilities{Families: []bgp.Family{bgp.FamilyEVPN}, HasFourOctetAS: true, GracefulRestart: restart}}
	speaker.writeMessage(bgp.AppendKeepalive(open.AppendTo(nil)))
	if speaker.readMessage(bgp.TypeUpdate) == nil {
		nodes.t.Fatal("the session closed before End-of-RIB")
	}
	return speaker
}

func (speaker *rawSpeaker) writeMessage(message []byte) {
	if _, err := speaker.Write(message); err != nil {
		speaker.t.Fatal(err)
	}
}

// readMessage returns the body of the next message of the expected type, or nil if the reflector closes the connection first.
func (speaker *rawSpeaker) readMessage(expected bgp.MessageType) []byte {
	for {
		header := make([]byte, bgp.HeaderLength)
		err := speaker.SetReadDeadline(time.Now().Add(waitTimeout))
		if err == nil {
			_, err = io.ReadFull(speaker, header)
		}
		if errors.Is(err, io.EOF) {
			return nil
		}
		messageType, length, headerErr := bgp.ParseHeader(header, bgp.MaxLength)
		if err != nil || headerErr != nil {
			speaker.t.Fatal(err, headerErr)
		}
		body := make([]byte, length-bgp.HeaderLength)
		if _, err := io.ReadFull(speaker, body); err != nil {
			speaker.t.Fatal(err)
		}
		if messageType == expected {
			return body
		}
	}
}

func encodeMACRoute(index byte, attributes ...byte) (message, nlri []byte) {
	nlri = (&bgp.Route{Type: bgp.RouteMACIP, RD: 1, MAC: [6]byte{0: 2, 5: index}}).AppendTo(nil)
	return bgp.AppendReach(nil, bgp.FamilyEVPN, []byte{10, 9, 9, 9}, nlri, append(bgp.AppendInternalAttributes(nil), attributes...)), nlri
}

func TestMalformedUpdateIsLoggedWhole(t *testing.T) {
	t.Parallel()
	nodes := startSpeakerReflector(t, "")
	speaker := nodes.connectSpeaker(nil)
	for index, attribute := range []bgp.Attribute{
		bgp.NewAttribute(bgp.AttributeMED, []byte{1}), bgp.NewAttribute(bgp.AttributeAggregator, []byte{1}), bgp.NewAttribute(bgp.AttributeUnreach, []byte{1}),
	} {
		message, nlri := encodeMACRoute(byte(index), attribute.AppendTo(nil)...)
		speaker.writeMessage(message)
		nodes.waitForLog("reflector", hex.EncodeToString(message))
		nodes.waitForLog("reflector", "nlri="+hex.EncodeToString(nlri))
	}
	if actual, expected := speaker.readMessage(bgp.TypeNotification), []byte{3, 9, 0x80, 15, 1, 1}; !bytes.Equal(actual, expected) {
		t.Errorf("the NOTIFICATION is %x, expected Optional Attribute Error with the attribute: %x", actual, expected)
	}
}

func TestOnlyGracefulRestartReplacesSessionWithoutCease(t *testing.T) {
	t.Parallel()
	nodes := startSpeakerReflector(t, "")
	restart := &bgp.GracefulRestart{RestartSeconds: 120, Families: []bgp.RestartFamily{{Family: bgp.FamilyEVPN, IsForwardingKept: true}}}
	plain, graceful := nodes.connectSpeaker(nil), nodes.connectSpeaker(restart)
	nodes.connectSpeaker(restart)
	if body := plain.readMessage(bgp.TypeNotification); !bytes.Equal(body, []byte{6, 7}) {
		t.Errorf("the session without graceful restart got the NOTIFICATION %x, expected Connection Collision Resolution", body)
	}
	if body := graceful.readMessage(bgp.TypeNotification); body != nil {
		t.Errorf("the session with graceful restart got the NOTIFICATION %x, expected none", body)
	}
}

func TestPathLimitEndsGracefulRestartByHardReset(t *testing.T) {
	t.Parallel()
	nodes := startSpeakerReflector(t, "limits: {paths_per_speaker: 1}")
	first, _ := encodeMACRoute(1)
	second, _ := encodeMACRoute(2)
	for hasNotification, expected := range map[bool][]byte{false: {6, 1}, true: {6, 9, 6, 1}} {
		speaker := nodes.connectSpeaker(&bgp.GracefulRestart{HasNotification: hasNotification, RestartSeconds: 4000, Families: []bgp.RestartFamily{{Family: bgp.FamilyEVPN}}})
		speaker.writeMessage(slices.Concat(first, second))
		if actual := speaker.readMessage(bgp.TypeNotification); !bytes.Equal(actual, expected) {
			t.Errorf("with the N flag %v the NOTIFICATION is %x, expected %x", hasNotification, actual, expected)
		}
		nodes.waitForOutput("show status --admin reflector.sock", "route_count: 0")
	}
}
