package sim

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/core/vrf"
	"bilvane.example/evpn/internal/lab/faults"
	"bilvane.example/evpn/internal/lab/topology"
	"bilvane.example/evpn/internal/rack"
	"bilvane.example/evpn/internal/reflector"
)

var (
	firstReuseSeed = flag.Int("reuse-seed", 1, "first seed of TestReusedVNILeaksNothing")
	reuseSeedCount = flag.Int("reuse-seeds", 30, "number of seeds of TestReusedVNILeaksNothing")
)

const (
	// reusedVNI has the subnet of reusedIP. Each network has its servers at serverIP, in serverVNI plus its index.
	reusedVNI, serverVNI fabric.VNI  = 510, 501
	reusedIP, serverIP   fabric.IPv4 = 0x0a020010, 0x0a010010
	reuseStep                        = 20 * time.Millisecond
)

// reuseTenants are two networks, and a tenant that only bridges.
var reuseTenants = []string{"blue", "red", "bridged"}

// tenantPort sends its tenant's name, and counts the names that it gets.
type tenantPort struct {
	config.VM
	script *reuseScript
	rack   fabric.RackID
	tenant string
}

func (port *tenantPort) WriteFrame(frame []byte) error {
	if udp, isUDP := packet.DecodeUDP(frame); isUDP && string(udp.Payload) != port.tenant {
		port.script.leaks = append(port.script.leaks, fmt.Sprintf("a VM of %s in VNI %d of rack %d has a frame of %s for %v", port.tenant, port.VNI, port.rack, udp.Payload, udp.DestinationIP))
	} else if isUDP && udp.SourceMAC == vrf.GatewayMAC {
		port.script.routedCount++
	}
	return nil
}

// reuseScript is an orchestrator that gives reusedVNI to one tenant after another, never with force, while faults come and go.
type reuseScript struct {
	*script
	random *rand.Rand
	ports  []*tenantPort
	faults []reuseFault
	leaks  []string
	isCalm bool
	// routedCount and refusalCount show that the traffic and the faults have an effect.
	routedCount, refusalCount int
}

type reuseFault struct {
	endsAt  fabric.Instant
	nodes   []topology.Node
	isPause bool
	undo    func()
}

func (s *reuseScript) attachPort(tenant string, vni fabric.VNI, firstIP fabric.IPv4, id fabric.RackID) {
	port := &tenantPort{VM: newVM(vni, int(id), true), script: s, rack: id, tenant: tenant}
	port.IP = firstIP + fabric.IPv4(id)
	s.requireNoError(s.wakeRackHost(id).AddVM(s.now, id, rack.Arrival{VM: port.VM, Port: port}))
	s.ports = append(s.ports, port)
}

// injectFault cuts off, kills or pauses a reflector, one or all switches of a rack, or both.
func (s *reuseScript) injectFault() {
	targets := []topology.Node{s.layout.Reflectors[s.random.IntN(len(s.layout.Reflectors))]}
	for _, id := range s.layout.Racks[s.random.IntN(len(s.layout.Racks))].Switches {
		targets = append(targets, s.layout.Nodes[id])
	}
	targets = [][]topology.Node{targets, targets[:1], targets[1:], targets[1:2]}[s.random.IntN(4)]
	for _, fault := range s.faults {
		for _, busy := range fault.nodes {
			if slices.ContainsFunc(targets, func(target topology.Node) bool { return target.ID == busy.ID }) {
				return
			}
		}
	}
	fault := reuseFault{endsAt: s.now.Add(time.Duration(1+s.random.IntN(150)) * reuseStep), nodes: targets}
	visitTargets := func(visit func(topology.NodeID)) {
		for _, target := range targets {
			visit(target.ID)
		}
	}
	switch s.random.IntN(4) {
	case 0:
		s.killNodes(targets...)
		fault.undo = func() { visitTargets(s.startNode) }
	case 1:
		visitTargets(s.pauseNode)
		fault.isPause, fault.undo = true, func() { visitTargets(s.resumeNode) }
	default:
		fault.undo = s.addCondition(faults.Fault{Kind: faults.Partition, Plane: faults.ControlPlane}, targets...)
	}
	s.faults = append(s.faults, fault)
}

// runStep lets each port send to the other subnet through the gateway, and broadcast.
func (s *reuseScript) runStep() {
	s.faults = slices.DeleteFunc(s.faults, func(fault reuseFault) bool {
		if s.now >= fault.endsAt {
			fault.undo()
		}
		return s.now >= fault.endsAt
	})
	if !s.isCalm && s.random.IntN(50) == 0 {
		s.injectFault()
	}
	for _, port := range s.ports {
		udp := packet.UDP{SourceMAC: port.MAC, DestinationMAC: vrf.GatewayMAC, SourceIP: port.IP, DestinationIP: reusedIP, Payload: []byte(port.tenant)}
		if port.VNI == reusedVNI {
			udp.DestinationIP, udp.DestinationMAC = serverIP, []fabric.MAC{vrf.GatewayMAC, fabric.BroadcastMAC}[s.random.IntN(2)]
		}
		udp.DestinationIP += fabric.IPv4(rackA) + fabric.IPv4(s.random.IntN(len(s.layout.Racks)))
		s.wakeRackHost(port.rack).HandlePortFrame(s.now, s.now, port.rack, getKey(port.VM), packet.AppendUDP(nil, &udp))
	}
	s.runFor(reuseStep)
}

// repeatCall gives call to one reflector after another until it succeeds. It never abandons a call that a running reflector may still apply.
func (s *reuseScript) repeatCall(call vrf.Call) {
	for deadline := s.now.Add(2 * time.Minute); s.now < deadline; s.runStep() {
		id := s.layout.Reflectors[s.random.IntN(len(s.layout.Reflectors))].ID
		running := s.hosts[id].process
		if running == nil {
			continue
		}
		var change *reflector.NetworkChange
		for err := node.ErrNotReady; errors.Is(err, node.ErrNotReady) && s.hosts[id].process == running && s.now < deadline; s.runStep() {
			if s.hosts[id].pauseCount > 0 {
				continue
			}
			if change == nil {
				change = running.store.machine.NewNetworkChange(call, false)
			}
			running.wakeUp(s.now)
			if err = change.Advance(running.readClock()); err == nil {
				return
			} else if !errors.Is(err, node.ErrNotReady) {
				s.refusalCount++
			}
		}
	}
	s.tb.Fatalf("the call %+v has not succeeded in 2 minutes", call)
}

func (s *reuseScript) addSubnet(tenant string, vni fabric.VNI, ip fabric.IPv4) {
	s.repeatCall(vrf.Call{Operation: vrf.AddSubnet, Network: tenant, VNI: vni, Subnet: vrf.Subnet{Gateways: []netip.Prefix{netip.PrefixFrom((ip&^0xff + 1).Addr(), 24)}}})
}

func (s *reuseScript) runTenancy(tenant string) {
	isRouted := tenant != "bridged"
	if isRouted {
		s.addSubnet(tenant, reusedVNI, reusedIP)
	}
	serverCount := len(s.ports)
	for _, index := range s.random.Perm(len(s.layout.Racks))[:2] {
		s.attachPort(tenant, reusedVNI, reusedIP, rackA+fabric.RackID(index))
	}
	for range 10 + s.random.IntN(50) {
		s.runStep()
	}
	for _, port := range s.ports[serverCount:] {
		s.requireNoError(s.wakeRackHost(port.rack).DeleteVM(s.now, port.rack, getKey(port.VM)))
	}
	s.ports = s.ports[:serverCount]
	if isRouted {
		s.repeatCall(vrf.Call{Operation: vrf.RemoveSubnet, Network: tenant, VNI: reusedVNI})
	} else {
		// No call follows a bridged tenant, so the frames in the socket of a paused switch are the orchestrator's to wait for.
		for s.runStep(); slices.ContainsFunc(s.faults, func(fault reuseFault) bool { return fault.isPause }); {
			s.runStep()
		}
		s.runStep()
	}
}

func TestReusedVNILeaksNothing(t *testing.T) {
	const tenancyCount = 6
	t.Parallel()
	routedCount, refusalCount := 0, 0
	for seed := *firstReuseSeed; seed < *firstReuseSeed+*reuseSeedCount; seed++ {
		s := &reuseScript{random: rand.New(rand.NewPCG(uint64(seed), 0)), isCalm: true, script: startScenarioScript(t, fmt.Appendf(nil,
			"{seed: %d, topology: {sites: 3, reflectors_per_site: 1, switches: 6, racks: 3, links_per_rack: [2, 2], segments: 3, vms: 6, site_rtt: 10ms}}", seed))}
		for index, tenant := range reuseTenants[:2] {
			s.repeatCall(vrf.Call{Operation: vrf.CreateNetwork, Network: tenant, VNI: 9001 + fabric.VNI(index)})
			s.addSubnet(tenant, serverVNI+fabric.VNI(index), serverIP)
			for id := range fabric.RackID(len(s.layout.Racks)) {
				s.attachPort(tenant, serverVNI+fabric.VNI(index), serverIP, rackA+id)
			}
		}
		s.isCalm = false
		for count, index := 0, 0; count < tenancyCount; count, index = count+1, (index+1+s.random.IntN(2))%len(reuseTenants) {
			s.runTenancy(reuseTenants[index])
		}
		if len(s.leaks) > 0 {
			t.Errorf("seed %d has %d tenant leaks; the first: %s", seed, len(s.leaks), s.leaks[0])
		}
		routedCount, refusalCount = routedCount+s.routedCount, refusalCount+s.refusalCount
	}
	if t.Logf("%d routed frames arrived, and %d calls were refused", routedCount, refusalCount); routedCount == 0 || refusalCount == 0 {
		t.Error("expected some of both")
	}
}
