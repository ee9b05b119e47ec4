package topology

import (
	"fmt"
	"math/rand/v2"
	"net/netip"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
)

// Subnet i of every network is (10+i).0.0.0/8, so all networks have equal prefixes, and a VM's low 24 bits follow from its ID.

const (
	networkStream = 3
	hostMask      = 1<<24 - 1
	// gatewayHost is above the host part of every VM.
	gatewayHost = hostMask - 1
)

// addNetworks groups tenant segments with one home site.
func (topology *Topology) addNetworks() {
	size := &topology.Scenario.Topology
	if size.SegmentsPerNetwork == nil {
		return
	}
	random, stride := rand.New(rand.NewPCG(topology.Scenario.Seed, networkStream)), min(size.Sites, size.Racks)
	minimum, maximum := size.SegmentsPerNetwork[0], size.SegmentsPerNetwork[1]
	for first := range topology.Segments {
		if topology.Segments[first].Network != nil {
			continue
		}
		var subnets []fabric.VNI
		for index, count := first, minimum+random.IntN(maximum-minimum+1); index < len(topology.Segments) && len(subnets) < count; index += stride {
			subnets = append(subnets, topology.Segments[index].VNI)
		}
		for position, vni := range subnets {
			segment := topology.GetSegment(vni)
			segment.Network, segment.Position = subnets, position
		}
		topology.Networks = append(topology.Networks, subnets)
	}
}

// GetIP returns the IPv4 address of the VM id, which is in the tenant segment vni.
func (topology *Topology) GetIP(id VMID, vni fabric.VNI) fabric.IPv4 {
	return firstIP + fabric.IPv4(topology.GetSegment(vni).Position<<24) + fabric.IPv4(id)
}

// FindVMByIP is the inverse of GetIP. The caller checks the result against its number of VMs.
func FindVMByIP(ip fabric.IPv4) VMID { return VMID((ip - firstIP) & hostMask) }

// AreRouted reports whether two different tenant segments are in one network.
func (topology *Topology) AreRouted(first, second fabric.VNI) bool {
	left, right := topology.GetSegment(first).Network, topology.GetSegment(second).Network
	return first != second && left != nil && left[0] == right[0]
}

// DescribeNetwork returns the calls that create Networks[index].
func (topology *Topology) DescribeNetwork(index int) (network api.CreateNetworkRequest, subnets []api.AddSubnetRequest) {
	network = api.CreateNetworkRequest{Name: fmt.Sprint("network-", index), VNI: fabric.MaxVNI - fabric.VNI(index)}
	for position, vni := range topology.Networks[index] {
		gateway := netip.PrefixFrom((firstIP&^hostMask + fabric.IPv4(position<<24) + gatewayHost).Addr(), 8)
		subnets = append(subnets, api.AddSubnetRequest{NetworkName: api.NetworkName{Network: network.Name}, Subnet: api.Subnet{VNI: vni, Gateways: []netip.Prefix{gateway}}})
	}
	return network, subnets
}

// countImports returns the number of addresses in the whole tables that a switch holds because of vni, and the first VNI of its network.
func (topology *Topology) countImports(vni fabric.VNI) (addressCount int, first fabric.VNI) {
	subnets := topology.GetSegment(vni).Network
	if subnets == nil {
		subnets = []fabric.VNI{vni}
	}
	for _, subnet := range subnets {
		if !topology.isOnDemand(subnet) {
			addressCount += topology.GetSegment(subnet).VMCount
		}
	}
	return addressCount, subnets[0]
}

func (topology *Topology) isOnDemand(vni fabric.VNI) bool {
	threshold := topology.GetOnDemandThreshold()
	return threshold != 0 && topology.GetSegment(vni).VMCount > threshold
}
