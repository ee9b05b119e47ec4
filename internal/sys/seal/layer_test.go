package seal

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/core/node"
)

type wireDatagram struct {
	channel  node.Channel
	from, to fabric.Endpoint
	payload  []byte
}

// testNetwork delivers datagrams only in deliverAll, and records each.
type testNetwork struct {
	now                fabric.Instant
	hosts              map[fabric.Endpoint]*testHost
	inFlight, recorded []wireDatagram
}

// testHost is both the network below its layer and the machine above it.
type testHost struct {
	node.Network
	node.Machine
	network    *testNetwork
	endpoint   fabric.Endpoint
	layer      *Layer
	received   []string
	backlogAge time.Duration
}

func (host *testHost) GetBacklogAge(fabric.Instant) time.Duration { return host.backlogAge }

func (host *testHost) GetSendBuffer() []byte { return nil }

func (host *testHost) Send(channel node.Channel, to fabric.Endpoint, payload []byte) {
	host.network.inFlight = append(host.network.inFlight, wireDatagram{channel, host.endpoint, to, slices.Clone(payload)})
}

func (host *testHost) SendInFlow(channel node.Channel, to fabric.Endpoint, payload []byte, _ uint64) {
	host.Send(channel, to, payload)
}

func (host *testHost) HandleDatagram(_ fabric.Instant, _ node.Channel, _ fabric.Endpoint, payload []byte) {
	host.received = append(host.received, string(payload))
}

func (*testHost) Advance(fabric.Instant) fabric.Instant { return fabric.Never }

func makeSettings(mode config.SealingMode, ids ...config.SecretID) Settings {
	settings := Settings{Mode: mode, Secrets: Secrets{}}
	for _, id := range ids {
		settings.Secrets[id] = Secret{byte(id)}
	}
	return settings
}

var required = makeSettings(config.SealingRequire, 1)

// startHost replaces an earlier process at ip.
func (network *testNetwork) startHost(ip fabric.IPv4, settings Settings) *testHost {
	host := &testHost{network: network, endpoint: fabric.Endpoint{IP: ip, Port: 1800}}
	host.layer = New(host.endpoint, host, func() fabric.Instant { return network.now })
	host.layer.Machine, network.hosts[host.endpoint] = host, host
	host.layer.Configure(settings)
	return host
}

func startPair(settings Settings) (network *testNetwork, first, second *testHost) {
	network = &testNetwork{now: fabric.Instant(time.Hour), hosts: map[fabric.Endpoint]*testHost{}}
	return network, network.startHost(1, settings), network.startHost(2, settings)
}

func (network *testNetwork) deliverOne(datagram wireDatagram) {
	network.hosts[datagram.to].layer.HandleDatagram(network.now, datagram.channel, datagram.from, slices.Clone(datagram.payload))
}

// deliverHop delivers the datagrams in flight, but not their answers.
func (network *testNetwork) deliverHop() {
	datagrams := network.inFlight
	network.inFlight, network.recorded = nil, append(network.recorded, datagrams...)
	for _, datagram := range datagrams {
		network.deliverOne(datagram)
	}
}

func (network *testNetwork) deliverAll() {
	for len(network.inFlight) > 0 {
		network.deliverHop()
	}
}

func (network *testNetwork) advanceTime(duration time.Duration) {
	network.now = network.now.Add(duration)
	for _, host := range network.hosts {
		host.layer.Advance(network.now)
	}
}

func (host *testHost) sendText(to *testHost, text string) {
	host.layer.Send(node.DataChannel, to.endpoint, append(host.layer.GetSendBuffer(), text...))
}

func (host *testHost) expectReceived(t *testing.T, expected ...string) {
	t.Helper()
	if host.network.deliverAll(); !slices.Equal(host.received, expected) {
		t.Fatalf("%v received %q, expected %q", host.endpoint, host.received, expected)
	}
	host.received = nil
}

func TestSimultaneousStartDeliversInOrderAndHidesPayload(t *testing.T) {
	network, first, second := startPair(required)
	first.sendText(second, "payload 1")
	second.sendText(first, "payload 2")
	first.sendText(second, "payload 3")
	second.expectReceived(t, "payload 1", "payload 3")
	first.expectReceived(t, "payload 2")
	for _, datagram := range network.recorded {
		if bytes.Contains(datagram.payload, []byte("payload")) {
			t.Errorf("the datagram %q is not encrypted", datagram.payload)
		}
	}
}

func TestInvalidDatagramsDeliverAndResetNothing(t *testing.T) {
	network, first, second := startPair(required)
	sibling := network.startHost(3, required)
	first.sendText(sibling, "a")
	first.sendText(second, "a")
	second.expectReceived(t, "a")
	sibling.expectReceived(t, "a")
	first.sendText(second, "withheld")
	withheld := network.inFlight[0]
	network.inFlight = nil
	invalid := slices.Concat(network.recorded, []wireDatagram{
		{node.DataChannel, first.endpoint, second.endpoint, []byte("an unsealed datagram of any length")},
		{node.LivenessChannel, first.endpoint, second.endpoint, withheld.payload},
		{node.DataChannel, first.endpoint, sibling.endpoint, withheld.payload},
		{node.DataChannel, sibling.endpoint, second.endpoint, withheld.payload},
		{node.DataChannel, second.endpoint, first.endpoint, withheld.payload},
	})
	for bit := range 8 * len(withheld.payload) {
		modified := withheld
		modified.payload = slices.Clone(withheld.payload)
		modified.payload[bit/8] ^= 1 << (bit % 8)
		invalid = append(invalid, modified, wireDatagram{node.DataChannel, first.endpoint, second.endpoint, withheld.payload[:bit/8]})
	}
	handshakeCount := second.layer.GetStatus().Handshakes
	for _, datagram := range invalid {
		network.deliverOne(datagram)
	}
	first.expectReceived(t)
	sibling.expectReceived(t)
	second.expectReceived(t)
	// The only new session is with the sibling, whose address was forged.
	if status := second.layer.GetStatus(); status.Handshakes != handshakeCount+1 || status.Replayed != 1 || status.Unsealed == 0 || status.Unauthentic == 0 {
		t.Errorf("got %+v after %d handshakes", status, handshakeCount)
	}
	network.deliverOne(withheld)
	second.expectReceived(t, "withheld")
}

func TestRecordingIsDroppedAfterRestartOfEitherEnd(t *testing.T) {
	for _, restartedIP := range []fabric.IPv4{1, 2} {
		network, first, second := startPair(required)
		first.sendText(second, "old")
		second.expectReceived(t, "old")
		recording := network.recorded
		network.advanceTime(time.Second)
		network.startHost(restartedIP, required)
		first, second = network.hosts[first.endpoint], network.hosts[second.endpoint]
		for range 3 {
			for _, datagram := range recording {
				network.deliverOne(datagram)
				network.deliverAll()
			}
			first.sendText(second, "new")
			second.expectReceived(t, "new")
			second.sendText(first, "new")
			first.expectReceived(t, "new")
			network.advanceTime(time.Second)
		}
	}
}

func TestRestartedReceiverIsReachedWithoutSendingFirst(t *testing.T) {
	network, first, second := startPair(required)
	first.sendText(second, "a")
	second.expectReceived(t, "a")
	second = network.startHost(2, required)
	first.sendText(second, "lost")
	second.expectReceived(t)
	first.sendText(second, "b")
	second.expectReceived(t, "b")
}

func TestReportedRestartOfIdlePeerLosesNothing(t *testing.T) {
	network, first, second := startPair(required)
	first.sendText(second, "a")
	second.sendText(first, "a")
	second.expectReceived(t, "a")
	first.layer.ReportPossibleRestart(second.endpoint)
	first.sendText(second, "active")
	if network.deliverHop(); len(second.received) != 1 {
		t.Error("a datagram for an active peer has waited")
	}
	second = network.startHost(2, required)
	network.advanceTime(time.Second)
	first.sendText(second, "b")
	network.inFlight = nil
	network.advanceTime(sweepInterval)
	second.expectReceived(t, "b")
}

func TestImportedStateKeepsSessionsAndWindows(t *testing.T) {
	network, first, second := startPair(required)
	first.sendText(second, "a")
	second.expectReceived(t, "a")
	first.sendText(second, "queued")
	state, err := second.layer.ExportState()
	if second = network.startHost(2, required); err != nil || second.layer.ImportState(state) != nil {
		t.Fatalf("export or import failed: %v", err)
	}
	network.inFlight = append(network.inFlight, network.recorded...)
	second.sendText(first, "b")
	second.expectReceived(t, "queued")
	first.expectReceived(t, "b")
}

func TestRackSecretOpensOnlyItsOwnLinks(t *testing.T) {
	network, edge, other := startPair(required)
	fabricSecret := required.Secrets[1]
	rackSettings := Settings{Mode: config.SealingRequire, Secrets: Secrets{1: fabricSecret.DeriveRackSecret(3)}}
	rack, otherRack := network.startHost(3, rackSettings), network.startHost(4, rackSettings)
	edge.layer.Configure(Settings{Mode: config.SealingRequire, Secrets: required.Secrets, Racks: map[fabric.Endpoint]bool{rack.endpoint: true, otherRack.endpoint: true}})
	rack.sendText(edge, "own link")
	rack.sendText(other, "no link")
	otherRack.sendText(edge, "another rack's link")
	edge.expectReceived(t, "own link")
	other.expectReceived(t)
}

func TestHeldDatagramsExpireAndLeaveNoState(t *testing.T) {
	network, first, second := startPair(required)
	first.sendText(second, "expired")
	network.inFlight = nil
	network.advanceTime(2 * handshakeTimeout)
	if layer := first.layer; len(layer.peers)+len(layer.handshaking)+layer.heldBytes != 0 || layer.GetStatus().NoKey != 1 {
		t.Errorf("%d peers, %d held bytes and status %+v", len(layer.peers), layer.heldBytes, layer.GetStatus())
	}
	first.sendText(second, "its hello is lost")
	network.inFlight = nil
	network.advanceTime(urgentHelloInterval)
	first.sendText(second, "next")
	second.expectReceived(t, "its hello is lost", "next")
}

func TestSessionIsRenewedBeforeItsCounterEnds(t *testing.T) {
	_, first, second := startPair(required)
	first.sendText(second, "a")
	second.expectReceived(t, "a")
	old := first.layer.findPeer(second.endpoint).getSendingSession()
	old.Counters[node.DataChannel] = renewalCounter
	first.sendText(second, "b")
	second.expectReceived(t, "b")
	if first.layer.findPeer(second.endpoint).getSendingSession() == old {
		t.Error("the session was not renewed")
	}
}

// Each host changes at a random time of each phase. Some pairs are busy, some idle after one datagram, and some start late.
func TestChangesOfModeAndSecretLoseNothing(t *testing.T) {
	const hostCount, stepsPerPhase = 6, 20
	phases := []Settings{
		makeSettings(config.SealingAccept, 2), makeSettings(config.SealingPrefer, 2), makeSettings(config.SealingRequire, 2),
		makeSettings(config.SealingRequire, 2, 3), makeSettings(config.SealingRequire, 3),
		makeSettings(config.SealingPrefer, 3), makeSettings(config.SealingAccept, 3), makeSettings(config.SealingOff),
	}
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		network, _, _ := startPair(required)
		var hosts []*testHost
		for index := range hostCount {
			hosts = append(hosts, network.startHost(fabric.IPv4(index+1), makeSettings(config.SealingOff)))
		}
		expected := map[*testHost][]string{}
		for phase, settings := range phases {
			order := random.Perm(stepsPerPhase)
			for step := range 2 * stepsPerPhase {
				if step < stepsPerPhase && order[step] < hostCount {
					hosts[order[step]].layer.Configure(settings)
				}
				for _, pair := range [][]int{{0, 1}, {1, 0}, {2, 0}, random.Perm(hostCount)} {
					text := fmt.Sprint(phase, step, pair)
					hosts[pair[0]].sendText(hosts[pair[1]], text)
					expected[hosts[pair[1]]] = append(expected[hosts[pair[1]]], text)
				}
				network.advanceTime(75 * time.Millisecond)
				network.deliverHop()
			}
		}
		network.deliverAll()
		for _, host := range hosts {
			slices.Sort(host.received)
			host.expectReceived(t, slices.Sorted(slices.Values(expected[host]))...)
		}
	}
}

func TestLargestFrameFitsTheUnderlay(t *testing.T) {
	network, first, second := startPair(required)
	broadcast := packet.Packet{Kind: packet.KindBroadcast, VNI: 1, SourceRack: 1, EchoToken: 1, Frame: make([]byte, packet.DefaultMaxFrameSize)}
	for rack := range fabric.RackID(packet.MaxBroadcastRacks) {
		broadcast.Racks = append(broadcast.Racks, rack+1)
		first.layer.Send(node.DataChannel, second.endpoint, packet.Append(first.layer.GetSendBuffer(), &broadcast))
		network.deliverAll()
	}
	largest := slices.MaxFunc(network.recorded, func(left, right wireDatagram) int { return len(left.payload) - len(right.payload) })
	if len(largest.payload) != packet.MaxDatagramSize || len(second.received) < packet.MaxBroadcastRacks {
		t.Errorf("the largest of %d datagrams has %d bytes, expected %d", len(second.received), len(largest.payload), packet.MaxDatagramSize)
	}
}

func TestWindowAcceptsEachCounterOnce(t *testing.T) {
	var window replayWindow
	random, seen, highest := rand.New(rand.NewPCG(1, 2)), map[uint32]bool{}, uint32(2000)
	for range 100_000 {
		counter := highest + 40 - random.Uint32N(1200)
		if random.IntN(500) == 0 {
			counter += 5000
		}
		isNew := window.recordCounter(counter)
		if isNew && seen[counter] || !isNew && !seen[counter] && counter+64*(windowWords-1) > highest {
			t.Fatalf("counter %d below %d: got %t, seen %t", counter, highest, isNew, seen[counter])
		}
		seen[counter], highest = seen[counter] || isNew, max(highest, counter)
	}
}

func FuzzHandleDatagram(f *testing.F) {
	network, first, second := startPair(required)
	first.sendText(second, "a")
	network.deliverAll()
	for _, datagram := range network.recorded {
		f.Add(datagram.payload)
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		network, first, second := startPair(required)
		first.sendText(second, "a")
		second.expectReceived(t, "a")
		network.deliverOne(wireDatagram{node.DataChannel, first.endpoint, second.endpoint, payload})
		first.sendText(second, "b")
		second.expectReceived(t, "b")
	})
}

func TestForgedDatagramsReplaceNoSession(t *testing.T) {
	network, first, second := startPair(required)
	// second has initiated the session, so two handshakes of its own would replace that.
	second.sendText(first, "a")
	first.expectReceived(t, "a")
	first.sendText(second, "withheld")
	withheld, handshakeCount := network.inFlight[0], second.layer.status.Handshakes
	network.inFlight = nil
	forged := withheld
	forged.payload = append(slices.Clone(withheld.payload), 0)
	for range 230 {
		network.advanceTime(20 * time.Millisecond)
		network.deliverOne(forged)
		network.deliverAll()
	}
	network.deliverOne(withheld)
	if second.expectReceived(t, "withheld"); second.layer.status.Handshakes != handshakeCount {
		t.Errorf("the forged datagrams have caused %d handshakes", second.layer.status.Handshakes-handshakeCount)
	}
}

func TestReplayedHelloLeavesAnsweredSession(t *testing.T) {
	network, first, second := startPair(required)
	first.sendText(second, "a")
	oldHello := network.inFlight[0]
	network.deliverAll()
	first, second = network.startHost(1, required), network.startHost(2, required)
	first.sendText(second, "b")
	network.deliverHop()
	network.deliverOne(oldHello)
	second.expectReceived(t, "b")
}

func TestPeersWithoutCommonSessionRecover(t *testing.T) {
	network, first, second := startPair(required)
	first.sendText(second, "a")
	second.expectReceived(t, "a")
	for host, endpoint := range map[*testHost]fabric.Endpoint{first: second.endpoint, second: first.endpoint} {
		current := host.layer.peers[endpoint].getSendingSession()
		current.OpenKey[0]++
		current.createCiphers()
	}
	for range 10 {
		network.advanceTime(probeTimeout / 4)
		first.sendText(second, "lost")
		network.deliverAll()
	}
	second.received = nil
	first.sendText(second, "b")
	second.expectReceived(t, "b")
}

func TestHelloIsNotMissedWhileItsReplyMayBeUnread(t *testing.T) {
	network, first, second := startPair(required)
	sentAt := network.now
	first.sendText(second, "a")
	network.deliverHop()
	for range 3 {
		first.backlogAge += 4 * urgentHelloInterval
		network.advanceTime(4 * urgentHelloInterval)
		first.sendText(second, "b")
	}
	if departedAt := first.layer.GetDepartureTime(network.now, second.endpoint, sentAt); departedAt != network.now || len(network.inFlight) != 1 {
		t.Errorf("the departure is %v ago with %d datagrams in flight, expected 0 s and only the reply", network.now.Sub(departedAt), len(network.inFlight))
	}
	first.backlogAge, network.inFlight = 0, nil
	if departedAt := first.layer.GetDepartureTime(network.now, second.endpoint, sentAt); departedAt != sentAt {
		t.Errorf("without a backlog the departure is %v after the send, expected 0 s", departedAt.Sub(sentAt))
	}
	first.sendText(second, "c")
	second.expectReceived(t, "a", "b", "b", "b", "c")
}
