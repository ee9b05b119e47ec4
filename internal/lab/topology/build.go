package topology

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/lab/scenario"
)

// DefaultBasePort suits a topology whose endpoints are never bound.
const DefaultBasePort uint16 = 10000

const (
	racksPerHost = 125
	// Each part has its own random stream, so the links do not depend on the number of VMs.
	linkStream, placementStream = 1, 2
)

// Build derives the fabric of a valid scenario. Node i listens on basePort + PortsPerNode*i;
// nothing else depends on basePort.
func Build(source *scenario.Scenario, basePort uint16) *Topology {
	topology := BuildNetwork(source, basePort)
	topology.addSegments()
	topology.addNetworks()
	topology.placeVMs(rand.New(rand.NewPCG(source.Seed, placementStream)))
	return topology
}

// BuildNetwork is Build without Segments and VMs, which take most of its time and memory.
func BuildNetwork(source *scenario.Scenario, basePort uint16) *Topology {
	topology := &Topology{Scenario: source}
	topology.addNodes(basePort)
	topology.addRacks()
	topology.assignReflectors()
	topology.addLinks(rand.New(rand.NewPCG(source.Seed, linkStream)))
	return topology
}

// CountNodes returns the number of processes of a valid size, without building the fabric.
func CountNodes(size *scenario.Topology) int {
	count := size.Sites*size.ReflectorsPerSite + size.Switches
	for site := range size.Sites {
		count += countRackHosts(size, site)
	}
	return count
}

func countRackHosts(size *scenario.Topology, site int) int {
	rackCount := (size.Racks - site + size.Sites - 1) / size.Sites
	return (rackCount + racksPerHost - 1) / racksPerHost
}

// addNodes puts reflector i and switch i in site i mod sites.
func (topology *Topology) addNodes(basePort uint16) {
	size := &topology.Scenario.Topology
	topology.Nodes = make([]Node, 0, CountNodes(size))
	addNode := func(role scenario.Role, prefix string, index, site int, routerID fabric.RouterID) {
		id := NodeID(len(topology.Nodes))
		topology.Nodes = append(topology.Nodes, Node{
			ID: id, Role: role, Index: index, Name: prefix + strconv.Itoa(index),
			Site: fabric.SiteID(site), Region: size.GetRegion(site), RouterID: routerID,
			Endpoint: fabric.Endpoint{IP: loopback, Port: basePort + PortsPerNode*uint16(id)},
		})
	}
	reflectorCount := size.Sites * size.ReflectorsPerSite
	for index := range reflectorCount {
		addNode(scenario.RoleReflector, "reflector-", index, index%size.Sites, firstReflectorID+fabric.RouterID(index))
	}
	for index := range size.Switches {
		addNode(scenario.RoleSwitch, "switch-", index, index%size.Sites, firstSwitchID+fabric.RouterID(index))
	}
	routerCount := len(topology.Nodes)
	for site := range size.Sites {
		for range countRackHosts(size, site) {
			addNode(scenario.RoleRack, "rackhost-", len(topology.Nodes)-routerCount, site, 0)
		}
	}
	topology.Reflectors = topology.Nodes[:reflectorCount]
	topology.Switches = topology.Nodes[reflectorCount:routerCount]
	topology.RackHosts = topology.Nodes[routerCount:]
}

func (topology *Topology) addRacks() {
	size := &topology.Scenario.Topology
	topology.Racks = make([]Rack, size.Racks)
	topology.SiteRacks = make([][]fabric.RackID, size.Sites)
	hosts := topology.RackHosts
	for site := range size.Sites {
		hostCount := countRackHosts(size, site)
		for index := site; index < size.Racks; index += size.Sites {
			id, host := fabric.RackID(index+1), &hosts[index/size.Sites%hostCount]
			topology.Racks[index] = Rack{ID: id, Site: fabric.SiteID(site), Host: host.ID}
			topology.SiteRacks[site] = append(topology.SiteRacks[site], id)
			host.Racks = append(host.Racks, id)
		}
		hosts = hosts[hostCount:]
	}
}

// assignReflectors rotates both the order of the local reflectors and the choice of the remote ones. In a fabric with
// regions those are of the switch's own, and complete its list to config.PreferredReflectorCount.
func (topology *Topology) assignReflectors() {
	sites, perSite := topology.Scenario.Topology.Sites, topology.Scenario.Topology.ReflectorsPerSite
	for index := range topology.Switches {
		node := &topology.Switches[index]
		site, position := index%sites, index/sites
		node.Reflectors = make([]NodeID, 0, perSite+1)
		for rank := range perSite {
			node.Reflectors = append(node.Reflectors, NodeID(site+(position+rank)%perSite*sites))
		}
		remoteSites, remoteCount := topology.listRemoteSites(site), 1
		if topology.Scenario.Topology.Regions > 0 {
			remoteCount = max(1, config.PreferredReflectorCount-perSite)
		}
		for rank := range min(remoteCount, len(remoteSites)) {
			remoteSite := remoteSites[(position+rank)%len(remoteSites)]
			node.Reflectors = append(node.Reflectors, NodeID(remoteSite+(position/len(remoteSites)+site)%perSite*sites))
		}
	}
}

// listRemoteSites returns the other sites of the region of site, from the next one on. If there is none, it returns those of the fabric.
func (topology *Topology) listRemoteSites(site int) []int {
	size := &topology.Scenario.Topology
	var all, regional []int
	for offset := 1; offset < size.Sites; offset++ {
		other := (site + offset) % size.Sites
		if all = append(all, other); size.GetRegion(other) == size.GetRegion(site) {
			regional = append(regional, other)
		}
	}
	if len(regional) == 0 {
		return all
	}
	return regional
}

// addLinks attaches each rack to those switches of its site that have the fewest racks so far.
func (topology *Topology) addLinks(random *rand.Rand) {
	size := &topology.Scenario.Topology
	for site, racks := range topology.SiteRacks {
		var switches []*Node
		for index := site; index < size.Switches; index += size.Sites {
			switches = append(switches, &topology.Switches[index])
		}
		minimum, maximum := size.LinksPerRack[0], min(size.LinksPerRack[1], len(switches))
		for _, id := range racks {
			random.Shuffle(len(switches), func(i, j int) { switches[i], switches[j] = switches[j], switches[i] })
			slices.SortStableFunc(switches, func(a, b *Node) int { return cmp.Compare(len(a.Racks), len(b.Racks)) })
			rack := topology.GetRack(id)
			for _, node := range switches[:minimum+random.IntN(maximum-minimum+1)] {
				rack.Switches = append(rack.Switches, node.ID)
				node.Racks = append(node.Racks, id)
			}
		}
	}
}

// addSegments gives each tenant segment one VM, and shares the rest by Zipf's law.
func (topology *Topology) addSegments() {
	size := &topology.Scenario.Topology
	weights, totalWeight := make([]float64, size.Segments), 0.0
	for index := range weights {
		weights[index] = math.Pow(float64(index+1), -size.SegmentSizeZipf)
		totalWeight += weights[index]
	}
	topology.Segments = make([]Segment, size.Segments)
	minimum := min(1, size.VMs/size.Segments)
	remainder := size.VMs
	for index := range topology.Segments {
		count := minimum + int(float64(size.VMs-minimum*size.Segments)*weights[index]/totalWeight)
		topology.Segments[index].VMCount = count
		remainder -= count
	}
	next := VMID(0)
	for index := range topology.Segments {
		segment := &topology.Segments[index]
		if index < remainder {
			segment.VMCount++
		}
		segment.VNI, segment.FirstVM = fabric.VNI(index+1), next
		segment.HomeSite = fabric.SiteID(index % min(size.Sites, size.Racks))
		next += VMID(segment.VMCount)
	}
}

// placeVMs fills the large racks with a uniform sample of all VMs, and the other racks by affinity.
func (topology *Topology) placeVMs(random *rand.Rand) {
	size := &topology.Scenario.Topology
	topology.VMs = make([]VM, size.VMs)
	largeCount := size.LargeRacks.Count
	if size.LargeRacks.VMs == 0 {
		largeCount = 0
	}
	for index := range largeCount * size.LargeRacks.VMs {
		id := random.IntN(size.VMs)
		for topology.VMs[id].Rack != fabric.NoRack {
			id = random.IntN(size.VMs)
		}
		topology.VMs[id].Rack = fabric.RackID(index%largeCount + 1)
	}
	for _, segment := range topology.Segments {
		homeRacks := topology.SiteRacks[segment.HomeSite]
		firstOrdinary, _ := slices.BinarySearch(homeRacks, fabric.RackID(largeCount+1))
		homeRacks = homeRacks[firstOrdinary:]
		for offset := range segment.VMCount {
			vm := &topology.VMs[int(segment.FirstVM)+offset]
			vm.VNI, vm.IsManaged = segment.VNI, random.Float64() >= size.UnmanagedVMs
			switch {
			case vm.Rack != fabric.NoRack:
			case len(homeRacks) > 0 && random.Float64() < size.SiteAffinity:
				vm.Rack = homeRacks[random.IntN(len(homeRacks))]
			default:
				vm.Rack = fabric.RackID(largeCount + 1 + random.IntN(size.Racks-largeCount))
			}
		}
	}
}
