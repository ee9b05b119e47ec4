package edge

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/core/node"
)

// ipHistory is serviceIPv4 passing through several VMs. first has the records of the first one, and later those that follow, in their order.
type ipHistory struct {
	first, later []wire.Message
	owner        fabric.MAC
}

// generateIPHistory leaves each former owner deleted, or live as a deleted unmanaged VM is until its timeout.
func generateIPHistory(random *rand.Rand) (history ipHistory) {
	ownerCount, isBound := 2+random.IntN(2), false
	for index := range ownerCount {
		sequence := fabric.Sequence(10 * (index + 1))
		history.owner = 0x0200_0001_0000 | fabric.MAC(random.IntN(1<<12)<<4|index)
		route := newAddressUpdate(history.owner, serviceIPv4, sequence)
		records := []wire.Message{route}
		// The switches of a new route replace a binding of its IP.
		if isFurther := random.IntN(3) == 0; isFurther || isBound {
			if isBound = true; isFurther {
				route.Records[0].IP += fabric.IPv4(1 + index)
			}
			records = append(records, newDeclaration(serviceIPv4.ToIP(), history.owner, remoteRack, sequence+1))
		}
		if index == 0 {
			history.first, records = records, nil
		}
		if index < ownerCount-1 && random.IntN(2) == 0 {
			tombstone := newAddressUpdate(history.owner, 0, sequence)
			tombstone.Records[0].WithdrawnAt = 1
			records = append(records, tombstone)
		}
		history.later = append(history.later, records...)
	}
	return history
}

func copyAsBulk(message wire.Message) wire.Message {
	if addresses, isAddresses := message.(*wire.Addresses); isAddresses {
		return &wire.Addresses{IsBulk: true, Records: slices.Clone(addresses.Records)}
	}
	return &wire.Bindings{IsBulk: true, Records: slices.Clone(message.(*wire.Bindings).Records)}
}

// newJoiningFixture returns a switch whose reflector answers the request for testVNI with localAddress and messages.
func newJoiningFixture(policy config.Import, messages ...wire.Message) *fixture {
	f := newConfiguredFixture(func(settings *config.Switch) { settings.Import = policy })
	f.reflector = f.Connect(reflectorPeer, wire.RoleReflector)
	f.reflector.OnMessage = func(message wire.Message) {
		switch _, isSubscribe := message.(*wire.Subscribe); {
		case !isSubscribe || f.edge.tenants.Find(testVNI).GetState() == node.SegmentFilling:
		case f.edge.tenants.Find(testVNI).GetState() != node.SegmentJoining:
			f.reflector.Send(newAnswerEnd(testVNI))
		default:
			for _, part := range slices.Concat(messages, []wire.Message{&wire.Addresses{IsBulk: true, Records: []fabric.Address{localAddress}}, newAnswerEnd(testVNI)}) {
				f.reflector.Send(part)
			}
		}
	}
	f.reflector.Send(&wire.Addresses{Records: []fabric.Address{localAddress}})
	f.send(newServingStatus(reflectorPeer), &wire.Readiness{IsComplete: true})
	f.RunFor(time.Second)
	f.send(listRemoteRoutes()[1:]...)
	return f
}

func newPartialFixture(policy config.Import) *fixture {
	return newJoiningFixture(policy, &wire.HostingRacks{VNI: testVNI, Racks: []fabric.RackID{localRack, remoteRack}})
}

// listAnnouncedMACs returns those of the ARP packets for serviceIPv4 that the rack has got.
func (f *fixture) listAnnouncedMACs() (macs []fabric.MAC) {
	for _, frame := range f.takeFrames(rackHost.Address) {
		if arp, _ := packet.DecodeARP(frame); arp.SenderIP == serviceIPv4 {
			macs = append(macs, arp.SenderMAC)
		}
	}
	return macs
}

func TestOwnerIsIndependentOfOrderAndPath(t *testing.T) {
	const historyCount, orderCount = 40, 12
	// A switch that has held the first owner announces the last one. Any other only fetches the records.
	paths := map[string]struct {
		hasFirstOwner bool
		deliver       func(first, records []wire.Message) *fixture
	}{
		"feed": {true, func(first, records []wire.Message) *fixture {
			f := newFixture(t, slices.Concat(listRemoteRoutes(), first)...)
			for _, message := range records {
				f.reflector.Send(message)
			}
			return f
		}},
		"repair": {true, func(first, records []wire.Message) *fixture {
			f := newFixture(t, slices.Concat(listRemoteRoutes(), first)...)
			f.reflector.OnMessage = nil
			f.send(newDifferingOffer(testVNI))
			f.RunFor(time.Second)
			for _, message := range records {
				f.send(copyAsBulk(message))
			}
			f.send(newAnswerEnd(testVNI))
			return f
		}},
		"restart": {false, func(_, records []wire.Message) *fixture {
			for index := range records {
				records[index] = copyAsBulk(records[index])
			}
			return newJoiningFixture(config.ImportLocal, records...)
		}},
		"lookup": {false, func(_, records []wire.Message) *fixture {
			f := newPartialFixture(config.ImportOnDemand)
			f.reflector.OnMessage = func(message wire.Message) {
				if request, isLookup := message.(*wire.Lookup); isLookup {
					for _, message := range records {
						f.reflector.Send(message)
					}
					f.reflector.Send(&wire.LookupComplete{Keys: request.Keys})
				}
			}
			f.edge.tenants.LookUpIP(f.Now, f.edge.tenants.Find(testVNI), serviceIPv4.ToIP())
			return f
		}},
		"fill": {false, func(_, records []wire.Message) *fixture {
			f := newFillingFixture()
			for _, message := range records {
				f.send(copyAsBulk(message))
			}
			f.send(newAnswerEnd(testVNI))
			return f
		}},
	}
	for name, path := range paths {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(historyCount * orderCount) {
				history := generateIPHistory(rand.New(rand.NewPCG(seed/orderCount, 0)))
				records := slices.Concat(history.first, history.later)
				rand.New(rand.NewPCG(seed, 1)).Shuffle(len(records), func(left, right int) { records[left], records[right] = records[right], records[left] })
				f := path.deliver(history.first, records)
				if f.RunFor(time.Second); f.edge.paths.FindRack(localRack).GetWorkingLink() == nil || !f.edge.tenants.Find(testVNI).HasLocalAddress() {
					t.Fatalf("seed %d: the rack could get no announcement: %+v", seed, f.edge.GetStatus(f.Now).Reasons)
				}
				var expected []fabric.MAC
				if path.hasFirstOwner {
					expected = append(expected, history.owner)
				}
				if owner, announced := f.edge.tenants.Find(testVNI).FindIPOwner(serviceIPv4.ToIP()), f.listAnnouncedMACs(); owner.MAC != history.owner || !slices.Equal(announced, expected) {
					t.Fatalf("seed %d: the owner is %v and the rack got %v, expected %v and %v", seed, owner.MAC, announced, history.owner, expected)
				}
			}
		})
	}
}

// A stale route of the IP is live, and the latest claim's binding overtakes its address.
func TestBindingBeforeItsAddressAnnouncesNoEarlierOwner(t *testing.T) {
	const staleMAC, formerMAC, ownerMAC fabric.MAC = 0x0200_0001_0001, 0x0200_0001_0002, 0x0200_0001_0003
	f := newFixture(t, append(listRemoteRoutes(), newAddressUpdate(staleMAC, serviceIPv4, 10), newAddressUpdate(formerMAC, serviceIPv4, 20))...)
	tombstone := newAddressUpdate(formerMAC, 0, 20)
	tombstone.Records[0].WithdrawnAt = 1
	f.send(tombstone)
	f.listAnnouncedMACs()
	f.send(newDeclaration(serviceIPv4.ToIP(), ownerMAC, remoteRack, 31))
	f.RunFor(100 * time.Millisecond)
	f.send(newAddressUpdate(ownerMAC, serviceIPv4, 30))
	if announced := f.listAnnouncedMACs(); !slices.Equal(announced, []fabric.MAC{ownerMAC}) {
		t.Errorf("the rack got %v, expected only %v", announced, ownerMAC)
	}
}

func TestSenderToDeletedMACIsToldTheNewOwner(t *testing.T) {
	for ownerSequence, expected := range map[fabric.Sequence][]fabric.MAC{4: nil, 6: {otherMAC}} {
		tombstone := newAddressUpdate(remoteMAC, 0, 5)
		tombstone.Records[0].WithdrawnAt = 1
		f := newJoiningFixture(config.ImportLocal, copyAsBulk(tombstone), copyAsBulk(newAddressUpdate(otherMAC, serviceIPv4, ownerSequence)))
		f.receiveFrame(packet.AppendUDP(nil, &packet.UDP{SourceMAC: localMAC, DestinationMAC: remoteMAC, SourceIP: 1, DestinationIP: serviceIPv4}))
		if f.RunFor(settleTime); !slices.Equal(f.listAnnouncedMACs(), expected) {
			t.Errorf("a claim with the number %d: expected the announcements %v", ownerSequence, expected)
		}
	}
}

func TestNewRouteClaimsItsIPFromBinding(t *testing.T) {
	route := newAddressUpdate(localMAC, serviceIPv4, 5)
	route.Records[0].Rack = localRack
	partial := newPartialFixture(config.ImportOnDemand)
	partial.reflector.OnMessage = func(message wire.Message) {
		if request, isLookup := message.(*wire.Lookup); isLookup {
			if slices.Contains(request.IPs, serviceIPv4.ToIP()) {
				partial.reflector.Send(newRemoteOwner(fabric.RankUse, 0))
			}
			partial.reflector.Send(&wire.LookupComplete{Keys: request.Keys})
		}
	}
	partial.send(route)
	for name, f := range map[string]*fixture{
		"on demand": partial,
		"feed":      newFixture(t, slices.Concat(listRemoteRoutes(), []wire.Message{newRemoteOwner(fabric.RankUse, 0), route})...),
		"join":      newJoiningFixture(config.ImportLocal, copyAsBulk(newAddressUpdate(remoteMAC, 2, 1)), copyAsBulk(newRemoteOwner(fabric.RankUse, 0)), copyAsBulk(route)),
	} {
		f.echoBindings()
		if f.runServiceGuest(2*time.Second, true); f.getServiceBinding().MAC != localMAC {
			t.Errorf("%s: the binding is %+v, expected one of %v", name, f.getServiceBinding(), localMAC)
		}
	}
}
