package faults

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"bilvane.example/evpn/api/fabric"
)

const (
	reorderDelay = 10 * time.Millisecond
	// retransmissionTimeout is Linux's minimum. The driver sets TCP_THIN_LINEAR_TIMEOUTS, so it
	// doubles only with thinStreamSegments or more segments in flight.
	retransmissionTimeout = 200 * time.Millisecond
	maxRetransmissions    = 6
	thinStreamSegments    = 4
	maxSegmentSize        = 1448
)

// StorageFault is the state of a reflector's disk.
type StorageFault struct {
	// Delay is added to each commit.
	Delay time.Duration
	// IsFull makes each commit fail.
	IsFull bool
}

// blockage tells which directions of a path lose everything, as seen from the local node.
type blockage struct{ isOutbound, isInbound bool }

func (blocked blockage) merge(other blockage) blockage {
	return blockage{blocked.isOutbound || other.isOutbound, blocked.isInbound || other.isInbound}
}

type linkEffect struct {
	blockage
	impairments []Impairment
}

// effects is what the active faults mean for one node. It is immutable once built.
type effects struct {
	partitioned map[*Node]blockage
	links       map[Link]linkEffect
	// downLinks is sorted and has no duplicates.
	downLinks []Link
	// impairments apply to everything that the node sends.
	impairments     []Impairment
	rackImpairments map[fabric.RackID][]Impairment
	clockOffset     time.Duration
	isDrained       bool
	storage         StorageFault
}

func computeEffects(directory *Directory, self *Node, faults []Fault) *effects {
	result := &effects{
		partitioned:     map[*Node]blockage{},
		links:           map[Link]linkEffect{},
		rackImpairments: map[fabric.RackID][]Impairment{},
	}
	for index := range faults {
		fault := &faults[index]
		result.addLinkFault(self, fault)
		switch {
		case !self.isRouter():
			result.addRackFault(fault)
		case fault.Kind == Partition:
			result.addPartition(directory, self, fault)
		case slices.Contains(fault.Nodes, self.RouterID):
			result.addNodeFault(fault)
		}
	}
	slices.SortFunc(result.downLinks, compareLinks)
	result.downLinks = slices.Compact(result.downLinks)
	return result
}

func compareLinks(first, second Link) int {
	return cmp.Or(cmp.Compare(first.Rack, second.Rack), cmp.Compare(first.Switch, second.Switch))
}

func (result *effects) addNodeFault(fault *Fault) {
	switch fault.Kind {
	case Impair:
		result.impairments = append(result.impairments, fault.Impairment)
	case ClockSkew:
		result.clockOffset += fault.Offset
	case Drain:
		result.isDrained = true
	case SlowDisk:
		result.storage.Delay += fault.Delay
	case FullDisk:
		result.storage.IsFull = true
	default:
	}
}

func (result *effects) addRackFault(fault *Fault) {
	if fault.Kind == Impair {
		for _, rack := range fault.Racks {
			result.rackImpairments[rack] = append(result.rackImpairments[rack], fault.Impairment)
		}
	}
}

func (result *effects) addLinkFault(self *Node, fault *Fault) {
	for _, link := range fault.Links {
		if !self.isEndOf(link) {
			continue
		}
		effect := result.links[link]
		switch fault.Kind {
		case LinkDown:
			effect.blockage = blockage{true, true}
			result.downLinks = append(result.downLinks, link)
		case LinkBlackhole:
			toRack, toSwitch := fault.Direction != ToSwitch, fault.Direction != ToRack
			blocked := blockage{isOutbound: toRack, isInbound: toSwitch}
			if self.Role == RackHost {
				blocked = blockage{isOutbound: toSwitch, isInbound: toRack}
			}
			effect.blockage = effect.merge(blocked)
		case Impair:
			effect.impairments = append(effect.impairments, fault.Impairment)
		default:
		}
		result.links[link] = effect
	}
}

func (result *effects) addPartition(directory *Directory, self *Node, fault *Fault) {
	targets, farSide := slices.Sorted(slices.Values(fault.Nodes)), slices.Sorted(slices.Values(fault.From))
	getSides := func(member *Node) (isTarget, isFar bool) {
		_, isTarget = slices.BinarySearch(targets, member.RouterID)
		_, isFar = slices.BinarySearch(farSide, member.RouterID)
		return isTarget, isFar || len(farSide) == 0 && !isTarget
	}
	isSelfTarget, isSelfFar := getSides(self)
	for index := range directory.nodes {
		peer := &directory.nodes[index]
		isDataPlane := self.Role == Switch && peer.Role == Switch
		if peer == self || !peer.isRouter() || fault.Plane == ControlPlane && isDataPlane || fault.Plane == DataPlane && !isDataPlane {
			continue
		}
		isPeerTarget, isPeerFar := getSides(peer)
		blocked := blockage{isOutbound: isSelfTarget && isPeerFar, isInbound: isPeerTarget && isSelfFar}
		if blocked == (blockage{}) {
			continue
		}
		if !fault.IsOneWay {
			blocked = blockage{true, true}
		}
		result.partitioned[peer] = result.partitioned[peer].merge(blocked)
	}
}

// getStreamBlockage treats a total loss as a partition, because no retransmission would arrive.
func (result *effects) getStreamBlockage(peer *Node) blockage {
	hasTotalLoss := slices.ContainsFunc(result.impairments, func(impairment Impairment) bool { return impairment.Loss >= 1 })
	return result.partitioned[peer].merge(blockage{isOutbound: hasTotalLoss})
}

func (impairment Impairment) drawDelay(random *rand.Rand) time.Duration {
	delay := impairment.Delay + time.Duration(random.Float64()*float64(impairment.Jitter))
	if random.Float64() < impairment.Reorder {
		delay += reorderDelay
	}
	return delay
}

func drawDatagramDelay(random *rand.Rand, groups ...[]Impairment) (delay time.Duration, isLost bool) {
	for _, impairments := range groups {
		for _, impairment := range impairments {
			delay += impairment.drawDelay(random)
			isLost = isLost || random.Float64() < impairment.Loss
		}
	}
	return delay, isLost
}

// drawStreamDelay returns the delay of a segment's first transmission, and how often it is lost.
func drawStreamDelay(random *rand.Rand, impairments []Impairment) (delay time.Duration, lossCount int) {
	for _, impairment := range impairments {
		delay += impairment.drawDelay(random)
		for lossCount < maxRetransmissions && impairment.Loss < 1 && random.Float64() < impairment.Loss {
			lossCount++
		}
	}
	return delay, lossCount
}

func (result *effects) hasLoss() bool {
	return slices.ContainsFunc(result.impairments, func(impairment Impairment) bool { return impairment.Loss > 0 })
}
