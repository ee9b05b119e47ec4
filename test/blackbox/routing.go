package main

import (
	"fmt"
	"math/rand"
	"time"
)

// Each of two networks has two subnets, with the same CIDRs, IPs and MACs as the other's. The subnet of sharedVNI alternates between them.
const (
	firstRoutedVNI, sharedVNI = lastVNI + 1, lastVNI + 5
	firstNetworkVNI           = 10
	// The guests of a subnet have the offsets from 1, and its migrant has the next one.
	subnetSize, gatewayOffset, routedGuestCount = 256, 254, 2
)

var networkNames = []string{"blue", "red"}

// Assignment gives sharedVNI to Network. The first add-subnet call began at Start, and one succeeded at Added, unless that is 0.
// The first remove-subnet call began at Removed.
type Assignment struct {
	Network               int
	Start, Added, Removed time.Duration
}

func (vm *VM) isRouted() bool     { return vm.VNI >= firstRoutedVNI && vm.VNI <= sharedVNI }
func (vm *VM) sendsPackets() bool { return vm.isRouted() || vm.VNI == lookupVNI }

// getNetworkIndex returns the network of a routed vni other than sharedVNI.
func getNetworkIndex(vni int) int { return (vni - firstRoutedVNI) / 2 }

// getSubnetNumber returns the number of the subnet address of the VM with number.
func getSubnetNumber(number int) int { return number / subnetSize * subnetSize }

func getFirstNumber(vni int) int {
	if vni == sharedVNI {
		return 3 * subnetSize
	}
	return ((vni-firstRoutedVNI)%2 + 1) * subnetSize
}

// planRouting adds the guests of the subnets, and their flows. The first guests of all subnets share one rack.
func planRouting(record *Record, random *rand.Rand) {
	commonRack := drawNode(random, allRacks)
	for vni := firstRoutedVNI; vni <= sharedVNI; vni++ {
		subnet, otherSubnet := getFirstNumber(vni), getFirstNumber(vni)%(2*subnetSize)+subnetSize
		for offset := 1; offset <= routedGuestCount+1; offset++ {
			role, rack, source := roleGuest, drawNode(random, allRacks), len(record.VMs)
			if offset == 1 {
				rack = commonRack
			} else if offset > routedGuestCount {
				role = roleMigrant
			}
			record.VMs = append(record.VMs, VM{vni, subnet + offset, role, random.Intn(2) == 0, []Location{{Rack: rack}}})
			record.PacketFlows = append(record.PacketFlows, PacketFlow{source, subnet + offset%(routedGuestCount+1) + 1, packetBridged},
				PacketFlow{source, otherSubnet + offset%routedGuestCount + 1, packetRouted})
			if offset == routedGuestCount {
				record.PacketFlows = append(record.PacketFlows, PacketFlow{source, otherSubnet + routedGuestCount + 1, packetRouted})
			} else if offset == 1 && vni != sharedVNI {
				record.PacketFlows = append(record.PacketFlows, PacketFlow{source, getFirstNumber(sharedVNI) + 1 + random.Intn(routedGuestCount+1), packetRouted})
			}
		}
	}
}

func makeSubnetRequest(network, vni int) object {
	return object{"network": networkNames[network], "vni": vni, "gateways": []string{fmt.Sprintf("%s/24", makeIP(getFirstNumber(vni)+gatewayOffset))}}
}

// callReflector repeats a request on reflector 0 until it succeeds, and returns the last error at deadline.
func (run *harness) callReflector(path string, request object, deadline time.Duration) error {
	for {
		err := run.processes[0].callAdmin(path, request, &object{})
		if err == nil || getElapsed() > deadline {
			return err
		}
		time.Sleep(rackRetryInterval)
	}
}

func (run *harness) createNetworks() {
	for network, name := range networkNames {
		requireSuccess(run.callReflector("networks/create", object{"name": name, "vni": firstNetworkVNI + network}, getElapsed()+rackCallTimeout))
	}
	for vni := firstRoutedVNI; vni < sharedVNI; vni++ {
		requireSuccess(run.callReflector("networks/add-subnet", makeSubnetRequest(getNetworkIndex(vni), vni), getElapsed()+rackCallTimeout))
	}
}

// alternateSharedSubnet gives sharedVNI to each network in turn, never with force, until record.LoadEnd.
func (run *harness) alternateSharedSubnet(random *rand.Rand) {
	record := run.record
	for network := 0; ; network = 1 - network {
		assignment := Assignment{Network: network, Start: getElapsed(), Removed: record.End}
		if run.callReflector("networks/add-subnet", makeSubnetRequest(network, sharedVNI), record.End) == nil {
			assignment.Added = getElapsed()
		}
		time.Sleep(drawMilliseconds(random, 300, 1500, 3000))
		isLast := getElapsed() > record.LoadEnd
		if !isLast {
			assignment.Removed = getElapsed()
			isLast = run.callReflector("networks/remove-subnet", object{"network": networkNames[network], "vni": sharedVNI}, record.End) != nil
		}
		appendLocked(run, &record.Assignments, assignment)
		if isLast {
			return
		}
	}
}
