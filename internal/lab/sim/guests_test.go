package sim

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/lab/faults"
	"bilvane.example/evpn/internal/lab/topology"
	"bilvane.example/evpn/internal/rack"
	"bilvane.example/evpn/internal/replication/table"
)

const guestVNI fabric.VNI = 77

var guestSeedCount = flag.Int("guest-seeds", 20, "number of fault sequences of TestIPsFailOverUnderFaults")

// guest is a host on a rack's port that answers ARP and neighbor solicitations for its IPs.
type guest struct {
	key       fabric.Key
	rack      fabric.RackID
	isManaged bool
	ips       []fabric.IP
	// answers holds the MACs that replies to the guest have named.
	answers map[fabric.IP][]fabric.MAC
	// announced holds the MAC of the last gratuitous ARP or unsolicited advertisement of each IP.
	announced map[fabric.IP]fabric.MAC
	output    [][]byte
}

// WriteFrame implements rack.Port.
func (g *guest) WriteFrame(frame []byte) error {
	arp, _ := packet.DecodeARP(frame)
	nd, isND := packet.DecodeND(frame)
	switch {
	case arp.IsGratuitous() || nd.IsAdvertisement && !nd.IsSolicited:
		if g.announced == nil {
			g.announced = map[fabric.IP]fabric.MAC{}
		}
		g.announced[packet.GetClaimedIP(frame)] = packet.GetSource(frame)
	case arp.Operation == packet.ARPReply:
		g.answers[arp.SenderIP.ToIP()] = append(g.answers[arp.SenderIP.ToIP()], arp.SenderMAC)
	case nd.IsSolicited:
		g.answers[nd.TargetIP] = append(g.answers[nd.TargetIP], nd.LinkMAC)
	case arp.Operation == packet.ARPRequest && slices.Contains(g.ips, arp.TargetIP.ToIP()):
		g.output = append(g.output, packet.AppendARPReply(nil, &arp, g.key.MAC))
	case isND && !nd.IsAdvertisement && slices.Contains(g.ips, nd.TargetIP):
		g.output = append(g.output, packet.AppendNDReply(nil, &nd, g.newBinding(nd.TargetIP)))
	}
	return nil
}

func (g *guest) newBinding(ip fabric.IP) *fabric.Binding {
	return &fabric.Binding{BindingKey: fabric.BindingKey{VNI: guestVNI, IP: ip}, MAC: g.key.MAC}
}

func (g *guest) announceIPs() {
	for _, ip := range g.ips {
		g.output = append(g.output, packet.AppendBindingAnnouncement(nil, g.newBinding(ip)))
	}
}

func (g *guest) requestIP(ip fabric.IP) {
	frame := packet.AppendARPRequest(nil, g.key.MAC, g.ips[1].ToIPv4(), ip.ToIPv4())
	if ip.ToIPv4() == 0 {
		frame = packet.AppendND(nil, 0x3333_ff00_0000, g.key.MAC, &packet.ND{SourceIP: g.ips[0], DestinationIP: fabric.IP{0xff, 2}, TargetIP: ip, LinkMAC: g.key.MAC})
	}
	g.output = append(g.output, frame)
}

// guestScript has one observer per rack, and servers of which one has the virtual IPs.
type guestScript struct {
	*script
	random             *rand.Rand
	observers, servers []*guest
	owner              *guest
}

var virtualIPs = []fabric.IP{{0: 0xfd, 15: 100}, fabric.IPv4(0xc0a80064).ToIP()}

// startGuestScript gives the virtual IPs to the first server. The servers are each combination of
// dual-stack or IPv6-only, and unmanaged or managed.
func startGuestScript(t *testing.T, seed int) *guestScript {
	return addGuests(startScript(t, ""), seed)
}

func addGuests(converged *script, seed int) *guestScript {
	s := &guestScript{script: converged, random: rand.New(rand.NewPCG(uint64(seed), 0))}
	for index, id := range []fabric.RackID{rackA, rackB, rackC, rackD} {
		s.observers = append(s.observers, s.createGuest(1+index, id, true, false))
		s.servers = append(s.servers, s.createGuest(11+index, id, index%2 == 0, index >= 2))
	}
	s.runGuests(moveDeadline)
	s.moveVirtualIPs(s.servers[0])
	return s
}

func (s *guestScript) createGuest(index int, id fabric.RackID, hasIPv4, isManaged bool) *guest {
	vm := newVM(guestVNI, index, isManaged)
	g := &guest{key: getKey(vm), rack: id, isManaged: isManaged, ips: []fabric.IP{{0: 0xfd, 15: byte(index)}}, answers: map[fabric.IP][]fabric.MAC{}}
	if hasIPv4 {
		g.ips = append(g.ips, vm.IP.ToIP())
	}
	s.attachGuest(g, false)
	g.announceIPs()
	return g
}

func (s *guestScript) attachGuest(g *guest, isMigration bool) {
	arrival := rack.Arrival{Port: g, IsMigration: isMigration}
	arrival.VNI, arrival.MAC, arrival.IsManaged = guestVNI, g.key.MAC, g.isManaged
	s.requireNoError(s.wakeRackHost(g.rack).AddVM(s.now, g.rack, arrival))
}

func (s *guestScript) runGuests(duration time.Duration) {
	for end := s.now.Add(duration); s.now < end; s.runFor(2 * time.Millisecond) {
		for _, g := range slices.Concat(s.observers, s.servers) {
			output := g.output
			g.output = nil
			for _, frame := range output {
				s.wakeRackHost(g.rack).HandlePortFrame(s.now, s.now, g.rack, g.key, frame)
			}
		}
	}
}

// changeGuests migrates a server, which only RARP announces, or moves the virtual IPs to one.
func (s *guestScript) changeGuests() {
	g := s.servers[s.random.IntN(len(s.servers))]
	if s.random.IntN(3) == 0 {
		s.migrateGuest(g, rackA+fabric.RackID(s.random.IntN(4)))
	} else {
		s.moveVirtualIPs(g)
	}
}

func (s *guestScript) migrateGuest(g *guest, to fabric.RackID) {
	_, err := s.wakeRackHost(g.rack).RemoveVM(g.rack, g.key)
	s.requireNoError(err)
	g.rack = to
	s.attachGuest(g, true)
}

func (s *guestScript) moveVirtualIPs(g *guest) {
	if s.owner != nil {
		s.owner.ips = s.owner.ips[:len(s.owner.ips)-len(virtualIPs)]
	}
	s.owner, g.ips = g, append(g.ips, virtualIPs...)
	g.announceIPs()
}

// injectRandomFault returns the function that undoes it.
func (s *guestScript) injectRandomFault() (undo func(), isOfReflector bool) {
	targets := s.layout.Reflectors
	if isOfReflector = s.random.IntN(2) == 0; !isOfReflector {
		targets = s.layout.Switches
	}
	if index := s.random.IntN(len(targets)); !isOfReflector || s.random.IntN(2) == 0 {
		targets = targets[index : index+1]
	}
	if s.random.IntN(2) == 0 {
		return s.addCondition(faults.Fault{Kind: faults.Partition, Plane: faults.ControlPlane}, targets...), isOfReflector
	}
	s.killNodes(targets...)
	for _, target := range targets {
		if s.random.IntN(2) == 0 {
			s.members[target.ID].disk = disk{}
		}
	}
	return func() { s.startNodes(targets...) }, isOfReflector
}

// checkAnswers requires that each observer's request for each server's IP gets only its owner's MAC.
func (s *guestScript) checkAnswers(description string) {
	s.tb.Helper()
	for _, observer := range s.observers {
		clear(observer.answers)
		for _, server := range s.servers {
			for _, ip := range server.ips {
				observer.requestIP(ip)
			}
		}
	}
	s.runGuests(100 * time.Millisecond)
	for _, observer := range s.observers {
		for _, server := range s.servers {
			for _, ip := range server.ips {
				if answers := slices.Compact(observer.answers[ip]); !slices.Equal(answers, []fabric.MAC{server.key.MAC}) {
					s.tb.Fatalf("%s, rack %d resolves %v to %v, expected %v in rack %d", description, observer.rack, ip, answers, server.key.MAC, server.rack)
				}
			}
		}
	}
}

func (s *guestScript) getBinding(target topology.Node, ip fabric.IP) fabric.Binding {
	binding, _ := s.members[target.ID].table.(interface {
		GetTable(fabric.VNI) *table.Segment
	}).GetTable(guestVNI).Bindings.Get(ip)
	return binding
}

// checkBindings requires that no node binds an IP to a MAC that lacks it, and that each binds every IPv6 address.
func (s *guestScript) checkBindings() {
	s.tb.Helper()
	for _, target := range s.listRouters() {
		for _, server := range s.servers {
			for _, ip := range server.ips {
				binding := s.getBinding(target, ip)
				if isLive := binding.MAC != 0 && !binding.IsWithdrawn(); isLive && binding.MAC != server.key.MAC || !isLive && ip.ToIPv4() == 0 {
					s.tb.Errorf("%s has %+v for %v, expected a binding to %v", target.Name, binding, ip, server.key.MAC)
				}
			}
		}
	}
}

func TestIPFollowsOwnerThatMigratesBeforeItsProbe(t *testing.T) {
	t.Parallel()
	s := startGuestScript(t, 0)
	s.runGuests(moveDeadline)
	s.moveVirtualIPs(s.servers[1])
	s.runGuests(time.Millisecond)
	s.migrateGuest(s.owner, rackC)
	s.runGuests(moveDeadline)
	s.checkAnswers("1 s after the migration")

	// Without reflectors a claim waits, and the same server repeats it after another's.
	s.killNodes(s.layout.Reflectors...)
	for _, index := range []int{0, 3, 0} {
		s.runGuests(300 * time.Millisecond)
		s.moveVirtualIPs(s.servers[index])
	}
	s.runGuests(300 * time.Millisecond)
	s.migrateGuest(s.owner, rackD)
	s.startNodes(s.layout.Reflectors...)
	s.runGuests(5 * time.Second)
	s.checkBindings()
	s.checkAnswers("after the outage")
}

func TestIPsFailOverUnderFaults(t *testing.T) {
	t.Parallel()
	for seed := range *guestSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := startGuestScript(t, seed)
			s.failOverUnderFaults()
			s.runGuests(moveDeadline)
			s.checkBindings()
		})
	}
}

// failOverUnderFaults checks the answers after each of several changes and faults.
func (s *guestScript) failOverUnderFaults() {
	for range 3 {
		for range 3 {
			s.runGuests(time.Duration(s.random.IntN(300)) * time.Millisecond)
			s.changeGuests()
		}
		s.runGuests(moveDeadline)
		s.checkAnswers("1 s after a change")

		undo, isOfReflector := s.injectRandomFault()
		if !isOfReflector {
			// An announcement into a link whose switch has just died is lost.
			s.runGuests(withdrawalDeadline)
		}
		for range 4 {
			s.changeGuests()
			s.runGuests(time.Duration(s.random.IntN(600)) * time.Millisecond)
		}
		undo()
		s.runGuests(5 * time.Second)
		s.checkAnswers("5 s after a fault")
	}
}
