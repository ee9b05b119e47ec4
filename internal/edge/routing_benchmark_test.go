package edge

import (
	"fmt"
	"net/netip"
	"testing"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/core/vrf"
)

const subnetsPerNetwork = 10

func getBenchmarkNetwork(vni fabric.VNI) vrf.NetworkID {
	return vrf.NetworkID(1 + (vni-1)/subnetsPerNetwork)
}

// getBenchmarkIP returns an address of the subnet vni. Every network uses the same prefixes.
func getBenchmarkIP(vni fabric.VNI, host int) fabric.IPv4 {
	return fabric.IPv4(10<<24 | int(vni-1)%subnetsPerNetwork<<16 | host)
}

// addBenchmarkNetworks gives each tenant segment of newBenchmarkSwitch a subnet, and each remote VM an IP.
func addBenchmarkNetworks(b *testing.B, s *Switch) {
	// The router reads only complete imports, and s has no reflector.
	completed := newFixture(b).edge.tenants.Find(testVNI).Import
	for vni := fabric.VNI(1); vni <= benchmarkSegments; vni++ {
		completed.Table = s.tenants.Find(vni).Table
		s.tenants.Find(vni).Import = completed
		id, gateway := getBenchmarkNetwork(vni), netip.PrefixFrom(getBenchmarkIP(vni, 1).ToIP().Addr(), 16)
		s.device.Networks.Merge(&vrf.Record{Key: vrf.GetNetworkKey(id), Sequence: 1, Value: &vrf.Network{Name: fmt.Sprint("n", id), VNI: fabric.VNI(1<<20 + id)}})
		s.device.Networks.Merge(&vrf.Record{Key: vrf.GetSubnetKey(id, vni), Sequence: 1, Value: &vrf.Subnet{Gateways: []netip.Prefix{gateway}}})
	}
	for index := range benchmarkAddresses {
		key := fabric.Key{VNI: fabric.VNI(1 + index%benchmarkSegments), MAC: fabric.MAC(0x020000000000 + index)}
		s.tenants.Find(key.VNI).Merge(&fabric.Address{Key: key, Sequence: 2, Rack: fabric.RackID(2 + index%2999), IP: getBenchmarkIP(key.VNI, 3+index/benchmarkSegments)})
	}
}

// routeBenchmarkFrame turns a bridged frame for the VM index into one from the neighboring subnet.
func routeBenchmarkFrame(index int, udp *packet.UDP, p *packet.Packet) {
	sourceVNI := (p.VNI - 1) ^ 1 + 1
	udp.SourceIP, udp.DestinationIP = getBenchmarkIP(sourceVNI, 2), getBenchmarkIP(p.VNI, 3+index/benchmarkSegments)
	if p.Kind == packet.KindUnicast {
		udp.SourceMAC, p.SourceRack = getBenchmarkNetwork(p.VNI).GetTag(), fabric.NoRack
	} else {
		udp.DestinationMAC, p.VNI = vrf.GatewayMAC, sourceVNI
	}
}

// BenchmarkRouting runs each load of BenchmarkForwarding through the switch, bridged and routed.
func BenchmarkRouting(b *testing.B) {
	for _, load := range listTraffic() {
		b.Run(load.name+"/bridged", func(b *testing.B) { measureForwarding(b, load, true) })
		load.isRouted = true
		b.Run(load.name+"/routed", func(b *testing.B) { measureForwarding(b, load, true) })
	}
}
