package plan

import (
	"container/heap"
	"math"
	"math/rand/v2"
	"time"

	"bilvane.example/evpn/internal/lab/topology"
)

const (
	trafficZipf = 0.8
	// maxDraws bounds each search for a VM or rack that satisfies a condition.
	maxDraws        = 32
	firstSourcePort = 32768
)

// zipfSampler draws an index below count. The index of rank r has a probability near r^-exponent,
// and the ranks are scattered over the indexes. rand.Zipf requires an exponent above 1.
type zipfSampler struct {
	count, stride, offset uint64
	exponent              float64
}

func newZipfSampler(random *rand.Rand, count int, exponent float64) zipfSampler {
	// A prime above every count makes rank*stride a permutation.
	const stride = 2654435761
	return zipfSampler{count: uint64(count), stride: stride, offset: uint64(random.Uint32()), exponent: exponent}
}

func (sampler zipfSampler) drawIndex(random *rand.Rand) int {
	limit, power := float64(sampler.count+1), 1-sampler.exponent
	var rank float64
	if math.Abs(power) < 1e-9 {
		rank = math.Pow(limit, random.Float64())
	} else {
		rank = math.Pow((math.Pow(limit, power)-1)*random.Float64()+1, 1/power)
	}
	return int((uint64(rank)*sampler.stride + sampler.offset) % sampler.count)
}

// trafficModel is what background traffic needs to know about the VM events.
type trafficModel struct {
	sources zipfSampler
	// deleted holds each VM that an event deletes. Background traffic avoids them.
	deleted map[topology.VMID]bool
}

// PacketIterator yields every packet of a plan in ascending order of At, in constant memory.
type PacketIterator struct {
	plan                                     *Plan
	random, routedRandom, crossNetworkRandom *rand.Rand
	// sources is a heap of each kind of background traffic and of each flow that has packets left.
	sources            packetSources
	backgroundSequence uint32
}

// packetSource is a periodic sender. Its flow is nil for background traffic.
type packetSource struct {
	next, end, interval time.Duration
	order               int
	flow                *Flow
	kind                backgroundKind
}

type backgroundKind int

const (
	backgroundUnicast backgroundKind = iota
	backgroundBroadcast
	backgroundCrossNetwork
)

type packetSources []packetSource

func (sources packetSources) Len() int      { return len(sources) }
func (sources packetSources) Swap(i, j int) { sources[i], sources[j] = sources[j], sources[i] }
func (sources packetSources) Less(i, j int) bool {
	a, b := &sources[i], &sources[j]
	return a.next < b.next || a.next == b.next && a.order < b.order
}
func (sources *packetSources) Push(source any) { *sources = append(*sources, source.(packetSource)) }
func (sources *packetSources) Pop() any {
	last := (*sources)[len(*sources)-1]
	*sources = (*sources)[:len(*sources)-1]
	return last
}

// IteratePackets returns an iterator over the background traffic and the flows for which
// includeFlow is true. A nil includeFlow includes all. Background traffic does not depend on it.
func (plan *Plan) IteratePackets(includeFlow func(*Flow) bool) *PacketIterator {
	source := plan.Topology.Scenario
	iterator := &PacketIterator{
		plan: plan, random: newRandom(source, packetStream),
		routedRandom: newRandom(source, routedPacketStream), crossNetworkRandom: newRandom(source, crossNetworkStream),
	}
	for order, rate := range []float64{source.Load.UnicastPPS, source.Load.BroadcastPPS, source.Load.CrossNetworkPPS} {
		if interval := computeInterval(rate); interval/2 < plan.LoadEnd {
			heap.Push(&iterator.sources, packetSource{
				next: interval / 2, end: plan.LoadEnd, interval: interval, order: order, kind: backgroundKind(order),
			})
		}
	}
	addFlow := func(flow *Flow) {
		if includeFlow == nil || includeFlow(flow) {
			heap.Push(&iterator.sources, packetSource{next: flow.Start, end: flow.End, interval: flow.Interval, order: int(backgroundCrossNetwork) + int(flow.ID), flow: flow})
		}
	}
	for index := range plan.Flows {
		addFlow(&plan.Flows[index])
	}
	for index := range plan.MoveFlows {
		addFlow(&plan.MoveFlows[index])
	}
	for index := range plan.RestartFlows {
		addFlow(&plan.RestartFlows[index].Flow)
	}
	return iterator
}

// computeInterval returns the period of rate per second. That of rate 0 exceeds every load.
func computeInterval(rate float64) time.Duration {
	return time.Duration(max(1, min(float64(time.Second)/rate, 1<<61)))
}

// Next returns the next packet, or false after the last one.
func (iterator *PacketIterator) Next() (Packet, bool) {
	for len(iterator.sources) > 0 {
		source := iterator.sources[0]
		if iterator.sources[0].next += source.interval; iterator.sources[0].next < source.end {
			heap.Fix(&iterator.sources, 0)
		} else {
			heap.Pop(&iterator.sources)
		}
		if flow := source.flow; flow != nil {
			return Packet{
				At: source.next, Flow: flow.ID, Sequence: uint32((source.next - flow.Start) / flow.Interval),
				IsBroadcast: flow.IsBroadcast, IsProbe: int(flow.ID) <= len(iterator.plan.Flows), VNI: flow.VNI,
				Source: flow.Source, Destination: flow.Destination, SourcePort: flow.SourcePort,
			}, true
		}
		if packet, isFound := iterator.drawBackgroundPacket(source.kind); isFound {
			packet.At, packet.Sequence = source.next, iterator.backgroundSequence
			iterator.backgroundSequence++
			return packet, true
		}
	}
	return Packet{}, false
}

// drawBackgroundPacket draws a skewed source, and a uniform destination in its tenant segment.
func (iterator *PacketIterator) drawBackgroundPacket(kind backgroundKind) (Packet, bool) {
	if kind == backgroundCrossNetwork {
		return iterator.drawCrossNetworkPacket()
	}
	layout, model, isBroadcast := iterator.plan.Topology, &iterator.plan.traffic, kind == backgroundBroadcast
	for range maxDraws {
		source := topology.VMID(model.sources.drawIndex(iterator.random))
		segment := layout.GetSegment(layout.VMs[source].VNI)
		destination := segment.FirstVM + topology.VMID(iterator.random.IntN(segment.VMCount))
		if source != destination && !model.deleted[source] && !model.deleted[destination] {
			if !isBroadcast {
				destination = iterator.routeDestination(source, destination)
			}
			return Packet{
				IsBroadcast: isBroadcast, VNI: segment.VNI, Source: source, Destination: destination,
				SourcePort: firstSourcePort + uint16(iterator.random.IntN(firstSourcePort)),
			}, true
		}
	}
	return Packet{}, false
}
