package replica

import (
	"iter"
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
)

// A returning switch may be owed 262,144 changes, each of which is looked up in the table. So a long replay takes several steps
// of the loop. Whatever must follow all earlier changes waits for its end: the other changes, answers, markers and Readiness.

// replayScanCount changes that the switch does not need cost as much as one that it is sent.
const replayScanCount = 8

// replay is the part of a stream that exists while its peer is in Server.replaying.
type replay struct {
	isActive bool
	markers  []wire.Marker
}

// startReplay sends the first step of a new session's changes. A reflector's are at most LogSize, and take one step.
func (stream *stream) startReplay() {
	p := stream.peer
	if p.isReflector && p.relays.offerRelays() {
		return
	}
	if p.isReflector || stream.sendReplayStep() {
		stream.flush(!stream.isOfferPremature())
		return
	}
	stream.replay.isActive, p.server.replaying = true, append(p.server.replaying, p)
}

// sendReplayStep reports whether no change before the session's start is left.
func (stream *stream) sendReplayStep() (isDone bool) {
	p := stream.peer
	s := p.server
	stream.validateCursor()
	s.output.reset()
	for index := range stream.listReplayed(stream.replayEnd, replayScanCount*p.parameters.BulkBudget) {
		stream.addEagerChange(index)
	}
	stream.index = stream.eagerIndex
	s.output.send(p.transport)
	return stream.eagerIndex >= stream.replayEnd
}

// listReplayed advances eagerIndex towards end until budget is spent, and yields the indexes of the eager changes. It prefetches
// their records, which isSendable reads.
func (stream *stream) listReplayed(end uint64, budget int) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		s := stream.peer.server
		var indexes []uint64
		for ; budget > 0 && stream.skipUnmarked() && stream.eagerIndex < end; stream.eagerIndex++ {
			s.outputCost++
			if budget--; stream.isEager(s.log.get(stream.eagerIndex)) {
				indexes, budget = append(indexes, stream.eagerIndex), budget-replayScanCount
			}
		}
		getKey := func(position int) fabric.Key { return s.log.get(indexes[position]).address.Key }
		for position, index := range indexes {
			if s.PrefetchBatch(position, len(indexes), getKey); !yield(index) {
				return
			}
		}
	}
}

// holdMarker reports whether marker waits for the end of the replay.
func (r *replay) holdMarker(marker *wire.Marker) bool {
	if r.isActive {
		r.markers = append(r.markers, *marker)
	}
	return r.isActive
}

// advanceReplays runs one step of the oldest replay, and reports whether some is unfinished.
func (s *Server) advanceReplays() bool {
	s.replaying = slices.DeleteFunc(s.replaying, func(p *Peer) bool { return !p.stream.replay.isActive })
	if len(s.replaying) == 0 {
		return false
	}
	if p := s.replaying[0]; p.stream.sendReplayStep() {
		markers := p.stream.replay.markers
		p.stream.replay, s.isReadinessDue = replay{}, true
		p.stream.flush(!p.stream.isOfferPremature())
		for index := range markers {
			p.SendMarker(&markers[index])
		}
	}
	return true
}
