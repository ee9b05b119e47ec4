// Package archive reduces history logs for transfer between hosts. It codes each record against
// what the plan predicts, so an expected record costs a few bits, and an unexpected one is kept
// whole. It applies no rule of the checker and needs no knowledge of faults or of other hosts.
package archive

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/lab/history"
	"bilvane.example/evpn/internal/lab/plan"
	"bilvane.example/evpn/internal/lab/topology"
)

// Resolution is the unit to which times are rounded up.
const Resolution = 100 * time.Microsecond

// Codec reduces and restores the logs of one plan. It is safe for concurrent use.
type Codec struct {
	plan *plan.Plan
	// eventsByVM holds indexes into plan.Events.
	eventsByVM map[topology.VMID][]int
	// digests holds, by VNI, a tenant segment's digest before the load, after it while the addresses
	// of deleted unmanaged VMs remain, and after they have aged.
	digests [][digestCount]history.Digest
}

const digestCount = 3

// NewCodec indexes schedule.
func NewCodec(schedule *plan.Plan) *Codec {
	codec := &Codec{
		plan: schedule, eventsByVM: map[topology.VMID][]int{},
		digests: make([][digestCount]history.Digest, len(schedule.Topology.Segments)+1),
	}
	for index, event := range schedule.Events {
		codec.eventsByVM[event.VM] = append(codec.eventsByVM[event.VM], index)
	}
	for id := range topology.VMID(schedule.CountVMs()) {
		vm := schedule.GetVM(id)
		announced, final := vm.Rack, vm.Rack
		for _, index := range codec.eventsByVM[id] {
			if final = schedule.Events[index].To; final != fabric.NoRack || vm.IsManaged {
				announced = final
			}
		}
		for index, rack := range [digestCount]fabric.RackID{vm.Rack, announced, final} {
			if rack != fabric.NoRack {
				codec.digests[vm.VNI][index].Add(uint64(id.MAC()), rack)
			}
		}
	}
	return codec
}

// Encode reduces log, whose clock read loadStart at the start of the load. Apart from rounding
// times, it omits only the packets that a switch sent to a next hop which its log shows as in use:
// the log of next hops already says as much.
func (codec *Codec) Encode(log *history.Log, loadStart fabric.Instant) ([]byte, error) {
	convertToTick := func(at fabric.Instant) int64 {
		offset := at.Sub(loadStart)
		tick := int64(offset / Resolution)
		if offset%Resolution > 0 {
			tick++
		}
		return tick
	}
	state := codec.newState(newEncoder())
	state.codeHeader(log.Header, convertToTick(log.StartedAt))
	// run holds consecutive records of one kind and time.
	var run []history.Record
	flushRun := func() {
		state.sortRun(run)
		for index := range run {
			state.codeToken(run[index].Kind)
			state.codeRecord(&run[index])
		}
		run = run[:0]
	}
	nextHops := map[history.Link]bool{}
	err := log.Visit(func(record *history.Record) {
		link := history.Link{Rack: record.Rack, Switch: record.Node}
		switch record.Kind {
		case history.KindNextHop:
			nextHops[link] = record.Flag != 0
		case history.KindUnicast:
			// A first incarnation starts with every attachment, as its initial checkpoint must prove.
			if isUsed, hasChanged := nextHops[link]; isUsed || !hasChanged && log.Incarnation == 0 {
				return
			}
		}
		tick := convertToTick(record.Time)
		if len(run) > 0 && (tick != state.tick || record.Kind != run[0].Kind) {
			flushRun()
		}
		if tick != state.tick {
			state.codeToken(tokenTime)
			state.codeTime(tick)
		}
		run = append(run, *record)
	})
	flushRun()
	state.codeToken(tokenEnd)
	return state.finishEncoding(), err
}

// Decode restores a log. convertTime maps a time since the start of the load to the checker's
// clock, and must not decrease.
func (codec *Codec) Decode(name string, data []byte, convertTime func(time.Duration) fabric.Instant) (history.Log, error) {
	state := codec.newState(newDecoder(data))
	header := state.codeHeader(history.Header{}, 0)
	header.StartedAt = convertTime(state.getElapsed())
	recorder, now := history.NewMemoryRecorder(header), header.StartedAt
	for state.err == nil && header.Role >= history.RoleSwitch && header.Role <= history.RoleRack {
		switch kind := state.codeToken(0); {
		case kind == tokenEnd && state.err == nil && len(state.data) == 0:
			log := recorder.GetLog()
			log.Name = name
			return log, nil
		case kind == tokenTime:
			state.codeTime(0)
			now = convertTime(state.getElapsed())
		case kind.IsValid():
			record := history.Record{Time: now, Kind: kind}
			state.codeRecord(&record)
			recorder.Append(&record)
		default:
			state.err = errCorrupt
		}
	}
	return history.Log{}, fmt.Errorf("%s: %w", name, errCorrupt)
}

// sortRun puts records whose order has no meaning into the order that is cheapest to code. It keeps
// the order of the records of one address or tenant segment.
func (s *state) sortRun(run []history.Record) {
	if len(run) < 2 || run[0].Kind != history.KindAddress && run[0].Kind != history.KindSegmentDigest {
		return
	}
	slices.SortStableFunc(run, func(a, b history.Record) int { return a.Key.Compare(b.Key) })
	for index := 1; index < len(run); index++ {
		if run[index].Key == run[index-1].Key {
			return
		}
	}
	if run[0].Kind == history.KindAddress && len(run) <= maxPendingCount {
		slices.SortStableFunc(run, func(a, b history.Record) int { return cmp.Compare(s.findPending(&a), s.findPending(&b)) })
	}
}
