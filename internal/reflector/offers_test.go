package reflector

import (
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/link/peering/peeringtest"
)

// newOfferFixture returns a relayFixture that logs no new address, and the tenant segments that its target is offered.
func newOfferFixture() (*relayFixture, *[]fabric.VNI) {
	f := newRelayFixture()
	parameters := f.reflector.parameters
	parameters.CreationRate, parameters.CreationPeerCount, parameters.RackCreationRate, parameters.CreationBurstTime = 1, 1, 1, time.Millisecond
	var offered []fabric.VNI
	answerRequest := f.target.OnMessage
	f.target.OnMessage = func(message wire.Message) {
		answerRequest(message)
		if offer, isOffer := message.(*wire.Offer); isOffer {
			for _, segment := range offer.Segments {
				offered = append(offered, segment.VNI)
			}
		}
	}
	return f, &offered
}

func TestUnloggedChangesAreOfferedUnlessReceiptsCoverAll(t *testing.T) {
	const end = firstNumber + 8
	for name, test := range map[string]struct {
		receipts  *wire.Receipts
		isOffered bool
	}{
		"all":                 {newReceipts(1, firstNumber, end), false},
		"without the first":   {newReceipts(1, firstNumber+1, end), true},
		"without the last":    {newReceipts(1, firstNumber, end-1), true},
		"another incarnation": {newReceipts(3, firstNumber, end), true},
		"none":                {&wire.Receipts{}, true},
	} {
		f, offered := newOfferFixture()
		f.receipts = test.receipts
		f.sendNumbered(firstNumber, f.changes[:end-firstNumber])
		if f.RunFor(time.Second); slices.Contains(*offered, 1) != test.isOffered || len(f.target.Addresses) > 0 {
			t.Errorf("receipts for %s: offered %v and relayed %d changes, expected isOffered=%t and no relay", name, *offered, len(f.target.Addresses), test.isOffered)
		}
	}
}

func TestUnloggedChangeWithoutANumberIsOffered(t *testing.T) {
	f, offered := newOfferFixture()
	f.receipts = newReceipts(1, 0, 2*firstNumber)
	f.sendNumbered(firstNumber, f.changes[:8])
	f.send(f.origin, newUpdate(newAddress(2, 0, 1, 1)))
	if f.RunFor(time.Second); !slices.Equal(*offered, []fabric.VNI{2}) {
		t.Errorf("offered %v, expected only VNI 2", *offered)
	}
}

// newRingFixture returns a reflector in a full mesh of 21, with its peers in ascending order of their router IDs.
func newRingFixture() (f *fixture, peers []*peeringtest.Peer) {
	var mesh []config.Peer
	ids := []fabric.RouterID{self.RouterID}
	for index := range 20 {
		mesh = append(mesh, peeringtest.NewIdentity(uint8(10+index)))
		ids = append(ids, mesh[index].RouterID)
	}
	f = newFixtureWithMesh(mesh)
	f.reflector.Advance(f.Now)
	for _, identity := range mesh {
		p := f.Connect(identity, wire.RoleReflector)
		others := fabric.SubtractSorted(ids, []fabric.RouterID{identity.RouterID})
		p.Send(&wire.Adjacency{Reflector: identity.RouterID, Sequence: 1, Reflectors: others})
		peers = append(peers, p)
	}
	f.RunFor(2 * time.Second)
	return f, peers
}

func TestAttachmentIsRelayedOnlyToTheNearestReflectors(t *testing.T) {
	f, peers := newRingFixture()
	var receivers []int
	for index, p := range peers {
		p.OnMessage = func(message wire.Message) {
			if _, isAttachments := message.(*wire.Attachments); isAttachments {
				receivers = append(receivers, index)
			}
		}
	}
	link := fabric.Attachment{Rack: 7, Switch: stranger.RouterID, Endpoint: stranger.Address, State: fabric.LinkUp, Sequence: 1}
	f.send(peers[10], &wire.Attachments{Records: []fabric.Attachment{link}})
	f.RunFor(2 * time.Second)
	if slices.Sort(receivers); !slices.Equal(receivers, []int{0, 1, 2, 3, 16, 17, 18, 19}) {
		t.Errorf("the peers %v got the attachment, expected the four on each side in the ring", receivers)
	}
}

func TestNewNearestReflectorIsAskedForItsAttachments(t *testing.T) {
	f, peers := newRingFixture()
	var asked []int
	for index, p := range peers {
		p.OnMessage = func(message wire.Message) {
			if _, isRequest := message.(*wire.AttachmentRequest); isRequest {
				asked = append(asked, index)
			}
		}
	}
	f.Disconnect(peers[0])
	if f.RunFor(time.Second); !slices.Equal(asked, []int{4}) {
		t.Errorf("the peers %v were asked, expected only 4", asked)
	}
}
