package archive

import (
	"slices"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/lab/history"
	"bilvane.example/evpn/internal/lab/plan"
	"bilvane.example/evpn/internal/lab/topology"
)

// A reduced log is a header and a sequence of tokens. A token is a history.Kind followed by its
// record, or one of these.
const (
	tokenEnd history.Kind = iota
	tokenTime
	tokenCount = 32
)

// An event is predicted for at most this long, and among at most this many.
const (
	maxPendingAge   = time.Second
	maxPendingCount = 256
)

// state is what encoder and decoder both know after the records so far.
type state struct {
	coder
	*Codec
	tick int64
	// tokens holds the previous token and the one before it.
	tokens      [2]history.Kind
	tokenModels map[[2]history.Kind]*numberModel
	timeModels  [2]numberModel
	kinds       [tokenCount]*kindState
	isReflector bool
	isImported  map[fabric.VNI]bool
	// pending holds the due events of imported tenant segments that no record has matched yet.
	pending       []*plan.Event
	nextEvent     int
	lastPosition  int
	positionModel [2]numberModel
}

// kindState holds the models of one kind of record, or of its probe packets.
type kindState struct {
	previous history.Record
	// flows holds the previous record of each flow.
	flows                                          map[uint32]history.Record
	lastVM                                         topology.VMID
	wasPending                                     int
	isPending, isSameKey, isSameSource, isSameRack [2]bitModel
	isSameNode, isVM, isAtTrueRack                 [2]bitModel
	isBroadcast, isOwnSource                       bitModel
	isDigest                                       [digestCount]bitModel
	flag, vm, vni, mac, rack, node, link           numberModel
	flow, source, count, checksum                  numberModel
	index                                          [2]numberModel
}

func (codec *Codec) newState(direction coder) *state {
	return &state{coder: direction, Codec: codec, tokenModels: map[[2]history.Kind]*numberModel{}, isImported: map[fabric.VNI]bool{}}
}

func (s *state) getElapsed() time.Duration { return time.Duration(s.tick) * Resolution }

func (s *state) codeHeader(header history.Header, tick int64) history.Header {
	var model numberModel
	header.Role = codeValue(&s.coder, &model, header.Role)
	header.Node = codeValue(&s.coder, &model, header.Node)
	header.Incarnation = codeValue(&s.coder, &model, header.Incarnation)
	s.tick, s.isReflector = codeDifference(&s.coder, &model, tick, 0), header.Role == history.RoleReflector
	return header
}

func (s *state) codeToken(token history.Kind) history.Kind {
	model := s.tokenModels[s.tokens]
	if model == nil {
		model = &numberModel{}
		s.tokenModels[s.tokens] = model
	}
	token = codeValue(&s.coder, model, token)
	s.tokens = [2]history.Kind{token, s.tokens[0]}
	return token
}

// codeTime advances the time, and with it the pending events.
func (s *state) codeTime(tick int64) {
	s.tick += codeValue(&s.coder, &s.timeModels[convertToIndex(s.tokens[1] == history.KindAddress)], tick-s.tick)
	for ; s.nextEvent < len(s.plan.Events) && s.plan.Events[s.nextEvent].At <= s.getElapsed(); s.nextEvent++ {
		event := &s.plan.Events[s.nextEvent]
		// Nothing announces the deletion of an unmanaged VM.
		if vm := s.plan.GetVM(event.VM); (s.isReflector || s.isImported[vm.VNI]) && (event.To != fabric.NoRack || vm.IsManaged) {
			s.pending = append(s.pending, event)
		}
	}
	for len(s.pending) > maxPendingCount || len(s.pending) > 0 && s.pending[0].At < s.getElapsed()-maxPendingAge {
		s.pending = s.pending[1:]
	}
}

func convertToIndex(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

func (s *state) codeRecord(record *history.Record) {
	if s.kinds[record.Kind] == nil {
		s.kinds[record.Kind] = &kindState{flows: map[uint32]history.Record{}}
	}
	c, k := &s.coder, s.kinds[record.Kind]
	if record.Kind != history.KindAddress {
		record.Flag = codeValue(c, &k.flag, record.Flag)
	}
	switch record.Kind {
	case history.KindAddress:
		if !s.codePending(k, record) {
			s.codeAddress(k, record)
		}
	case history.KindConfirmation, history.KindAcknowledgement, history.KindLoad:
		s.codeAddress(k, record)
	case history.KindAdvertisement, history.KindAcceptance:
		s.codeAddress(k, record)
		s.codeNode(k, record, k.previous.Node, 0)
		record.RouteID = codeValue(c, &k.checksum, record.RouteID)
	case history.KindSegment, history.KindSegmentDigest:
		record.Key.VNI = codeDifference(c, &k.vni, record.Key.VNI, k.previous.Key.VNI)
		s.isImported[record.Key.VNI] = node.SegmentState(record.Flag) != node.SegmentLeft
		if record.Kind == history.KindSegmentDigest {
			s.codeDigest(k, record)
		}
	case history.KindCheckpoint:
		s.codeDigest(k, record)
	case history.KindNextHop, history.KindDetection:
		record.Rack = codeDifference(c, &k.rack, record.Rack, k.previous.Rack)
		s.codeNode(k, record, k.previous.Node, 0)
	case history.KindServing:
	default:
		s.codePacket(k, record)
	}
	k.previous = *record
}

// findPending returns the index in pending of the event that record applies, or -1.
func (s *state) findPending(record *history.Record) int {
	return slices.IndexFunc(s.pending, func(event *plan.Event) bool {
		return event.VM.MAC() == record.Key.MAC && event.To == record.Rack && s.plan.GetKey(event.VM) == record.Key
	})
}

// codePending reports whether record applies a pending event, and then codes it.
func (s *state) codePending(k *kindState, record *history.Record) bool {
	position := -1
	if !s.isDecoding {
		position = s.findPending(record)
	}
	isInRun := k.wasPending == 1 && s.tokens[1] == history.KindAddress
	if k.wasPending = convertToIndex(s.codeBit(&k.isPending[k.wasPending], position >= 0)); k.wasPending == 0 {
		return false
	}
	if !isInRun {
		s.lastPosition = 0
	}
	s.lastPosition = codeDifference(&s.coder, &s.positionModel[convertToIndex(isInRun)], position, s.lastPosition)
	if s.lastPosition < 0 || s.lastPosition >= len(s.pending) {
		s.err = errCorrupt
		return true
	}
	event := s.pending[s.lastPosition]
	record.Key, record.Rack = s.plan.GetKey(event.VM), event.To
	s.pending = slices.Delete(s.pending, s.lastPosition, s.lastPosition+1)
	return true
}

func (s *state) codeAddress(k *kindState, record *history.Record) {
	if trueRack := s.codeKey(k, record, 0); !codePrediction(&s.coder, &k.isAtTrueRack[0], &record.Rack, trueRack) {
		record.Rack = codeValue(&s.coder, &k.rack, record.Rack)
	}
}

// codeKey returns the rack in which the plan has the VM now, or NoRack if record.Key is no VM's.
func (s *state) codeKey(k *kindState, record *history.Record, context int) fabric.RackID {
	c := &s.coder
	id, isVM := topology.FindVM(record.Key.MAC)
	if !c.codeBit(&k.isVM[context], isVM && int(id) < s.plan.CountVMs() && s.plan.GetKey(id) == record.Key) {
		record.Key.VNI = codeValue(c, &k.vni, record.Key.VNI)
		if !codePrediction(c, &k.isBroadcast, &record.Key.MAC, fabric.BroadcastMAC) {
			record.Key.MAC = codeValue(c, &k.mac, record.Key.MAC)
		}
		return fabric.NoRack
	}
	if k.lastVM = codeDifference(c, &k.vm, id, k.lastVM); int(k.lastVM) >= s.plan.CountVMs() {
		s.err = errCorrupt
		return fabric.NoRack
	}
	record.Key = s.plan.GetKey(k.lastVM)
	rack := s.plan.GetVM(k.lastVM).Rack
	for _, index := range s.eventsByVM[k.lastVM] {
		if index >= s.nextEvent {
			break
		}
		rack = s.plan.Events[index].To
	}
	return rack
}

func (s *state) codeDigest(k *kindState, record *history.Record) {
	if int(record.Key.VNI) < len(s.digests) {
		for index, prediction := range s.digests[record.Key.VNI] {
			if codePrediction(&s.coder, &k.isDigest[index], &record.Digest, prediction) {
				return
			}
		}
	}
	record.Digest.Count = codeValue(&s.coder, &k.count, record.Digest.Count)
	record.Digest.Checksum = codeValue(&s.coder, &k.checksum, record.Digest.Checksum)
}

// codeNode codes record.Node as previous, as a link of record.Rack, or in full.
func (s *state) codeNode(k *kindState, record *history.Record, previous fabric.RouterID, context int) {
	if codePrediction(&s.coder, &k.isSameNode[context], &record.Node, previous) {
		return
	}
	layout := s.plan.Topology
	var switches []topology.NodeID
	if record.Rack != fabric.NoRack && int(record.Rack) <= len(layout.Racks) {
		switches = layout.GetRack(record.Rack).Switches
	}
	position := codeValue(&s.coder, &k.link, 1+slices.Index(switches, layout.FindRouter(record.Node))) - 1
	if position >= 0 && position < len(switches) {
		record.Node = layout.Nodes[switches[position]].RouterID
	} else {
		record.Node = codeDifference(&s.coder, &k.node, record.Node, previous)
	}
}

func (s *state) codePacket(k *kindState, record *history.Record) {
	c := &s.coder
	record.Packet.Flow = codeDifference(c, &k.flow, record.Packet.Flow, k.previous.Packet.Flow)
	previous := k.flows[record.Packet.Flow]
	record.Packet.Index = codeDifference(c, &k.index[convertToIndex(record.Packet.Flow == 0)], record.Packet.Index, previous.Packet.Index)
	// A probe, or another copy of one broadcast, repeats most of the previous record.
	context, trueRack := convertToIndex(record.Packet.Flow != 0 || record.Packet == previous.Packet), fabric.NoRack
	if !codePrediction(c, &k.isSameKey[context], &record.Key, previous.Key) {
		trueRack = s.codeKey(k, record, context)
	}
	if !codePrediction(c, &k.isSameRack[context], &record.Rack, previous.Rack) &&
		(trueRack == fabric.NoRack || !codePrediction(c, &k.isAtTrueRack[context], &record.Rack, trueRack)) {
		record.Rack = codeValue(c, &k.rack, record.Rack)
	}
	if !codePrediction(c, &k.isSameSource[context], &record.SourceRack, previous.SourceRack) &&
		!codePrediction(c, &k.isOwnSource, &record.SourceRack, record.Rack) {
		record.SourceRack = codeValue(c, &k.source, record.SourceRack)
	}
	s.codeNode(k, record, previous.Node, convertToIndex(record.Rack == previous.Rack))
	k.flows[record.Packet.Flow] = *record
}
