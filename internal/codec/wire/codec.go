package wire

import (
	"encoding/binary"
	"errors"
	"fmt"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/bgp"
)

// TypeFabric is the BGP message type of every Message that is not an UPDATE.
const TypeFabric bgp.MessageType = 200

// parallelKind is the first byte of the parallel attribute, which has one entry per record.
type parallelKind uint8

const (
	kindChanges parallelKind = iota + 1
	kindBulk
	kindAttachments
	kindSubscriptions
	kindBindings
	kindBulkBindings
)

// fabricTargetNumber is the number in the fabric-wide route target. No VNI has it.
const fabricTargetNumber = uint32(fabric.MaxVNI) + 1

// SkipError reports an invalid message that was delimited correctly. The receiver counts it and
// applies no part of it. Treat-as-withdraw is not used, because it has no version to withdraw.
type SkipError struct{ Reason string }

func (err *SkipError) Error() string { return "invalid message: " + err.Reason }

func newSkipError(format string, arguments ...any) error {
	return &SkipError{Reason: fmt.Sprintf(format, arguments...)}
}

// Encoder encodes the messages of one node. It has no mutable state.
type Encoder struct {
	asn     uint32
	nextHop [4]byte
	// routeAttributes accompanies EVPN routes, and constraintAttributes RT constraint routes.
	routeAttributes, constraintAttributes []byte
}

// NewEncoder returns an encoder whose UPDATEs have routerID as their next hop.
func NewEncoder(asn uint32, routerID fabric.RouterID) *Encoder {
	encoder := &Encoder{asn: asn, constraintAttributes: bgp.AppendInternalAttributes(nil)}
	binary.BigEndian.PutUint32(encoder.nextHop[:], uint32(routerID))
	encoder.routeAttributes = bgp.AppendExtendedCommunities(bgp.AppendInternalAttributes(nil),
		bgp.NewRouteTarget(bgp.ConvertToTwoOctetAS(asn), fabricTargetNumber),
		bgp.NewExtendedCommunity(bgp.KindEncapsulation, bgp.EncapsulationGeneve))
	return encoder
}

// Append appends message as whole BGP messages of at most bgp.MaxExtendedLength bytes. An empty
// list appends nothing for the UPDATE types, and one message for the others.
func (encoder *Encoder) Append(buffer []byte, message Message) []byte {
	switch message := message.(type) {
	case *Addresses:
		return encoder.appendAddresses(buffer, message)
	case *Bindings:
		return encoder.appendBindings(buffer, message)
	case *Attachments:
		return encoder.appendAttachments(buffer, message.Records)
	case *Subscribe:
		return encoder.appendSubscriptions(buffer, message.Subscriptions)
	case *NetworkDigests, *NetworkRecords, *NetworkAck, *NetworkMarker, *NetworkReport, *NetworkVote, *RackDefinition, *NetworkOffer, *NetworkReceipt, *NetworkReceiptRequest:
		return appendNetworkMessage(buffer, message)
	case *Unsubscribe:
		return encoder.appendUnsubscribe(buffer, message.VNIs)
	}
	return appendControl(buffer, message)
}

// maxPayloadLength is the space for NLRI and parallel entries, with room for every other field.
const maxPayloadLength = bgp.MaxExtendedLength - 128

// beginParallel ends the NLRI of the UPDATE at start, and appends attributes and the beginning of
// a parallel attribute whose entries will take entriesLength bytes.
func beginParallel(buffer []byte, start int, attributes []byte, kind parallelKind, entriesLength int) []byte {
	bgp.EndNLRI(buffer[start:])
	buffer = bgp.AppendAttributeHeader(append(buffer, attributes...), bgp.FlagOptional, bgp.AttributeDevelopment, 1+entriesLength)
	return append(buffer, byte(kind))
}

// Decoder decodes messages into storage that it reuses. The zero value is ready. It keeps no state
// between messages, so the sessions of one node can share it.
type Decoder struct {
	update      bgp.Update
	addresses   Addresses
	bindings    Bindings
	attachments Attachments
	subscribe   Subscribe
	digests     []uint64
	unsubscribe Unsubscribe
	control     controlStorage
}

// Decode decodes the body of an UPDATE or FABRIC message. The result is valid until the next call,
// does not refer to body, and may be modified. It is nil, without an error, for a message to
// ignore. An error is a *SkipError, or a *bgp.Notification with which to reset the session.
func (decoder *Decoder) Decode(messageType bgp.MessageType, body []byte) (Message, error) {
	switch messageType {
	case bgp.TypeUpdate:
		return decoder.decodeUpdate(body)
	case TypeFabric:
		return decoder.control.decode(body)
	case bgp.TypeRouteRefresh:
		return nil, nil
	}
	return nil, bgp.NewNotification(bgp.ErrorBadType, "message type %d is unknown", messageType).WithData(byte(messageType))
}

func (decoder *Decoder) decodeUpdate(body []byte) (Message, error) {
	update := &decoder.update
	if err := update.Parse(body); err != nil {
		if reason, isSkipped := errors.AsType[bgp.WithdrawError](err); isSkipped {
			return nil, &SkipError{Reason: string(reason)}
		}
		return nil, err
	}
	switch {
	case len(update.Unreach) > 0 && (update.UnreachFamily != bgp.FamilyConstraint || len(update.Reach) > 0):
		return nil, newSkipError("MP_UNREACH_NLRI of family %#x has no version", update.UnreachFamily)
	case len(update.Unreach) > 0:
		return decoder.decodeUnsubscribe(update.Unreach)
	case len(update.Reach) == 0:
		return nil, nil
	}
	parallel, _ := update.FindAttribute(bgp.AttributeDevelopment)
	if len(parallel.Value) == 0 {
		return nil, newSkipError("UPDATE has no parallel attribute")
	}
	kind, entries := parallelKind(parallel.Value[0]), parallel.Value[1:]
	switch {
	case update.ReachFamily == bgp.FamilyEVPN && (kind == kindChanges || kind == kindBulk):
		return decoder.decodeAddresses(update.Reach, entries, kind == kindBulk)
	case update.ReachFamily == bgp.FamilyEVPN && (kind == kindBindings || kind == kindBulkBindings):
		return decoder.decodeBindings(update.Reach, entries, kind == kindBulkBindings)
	case update.ReachFamily == bgp.FamilyEVPN && kind == kindAttachments:
		return decoder.decodeAttachments(update.Reach, entries)
	case update.ReachFamily == bgp.FamilyConstraint && kind == kindSubscriptions:
		return decoder.decodeSubscriptions(update.Reach, entries)
	}
	return nil, newSkipError("parallel attribute of kind %d does not apply to family %#x", kind, update.ReachFamily)
}

// classifyRouteError returns the error for EVPN routes that do not match their parallel
// attribute: a reset if they cannot be delimited, else a *SkipError.
func classifyRouteError(nlri []byte, reason string) error {
	for len(nlri) > 0 {
		var err error
		if _, nlri, err = bgp.SplitNLRI(nlri); err != nil {
			return err
		}
	}
	return &SkipError{Reason: reason}
}

func isValidVNI(vni fabric.VNI) bool { return vni-1 < fabric.MaxVNI }

func isValidRack(rack fabric.RackID) bool { return rack-1 < fabric.MaxRackID }
