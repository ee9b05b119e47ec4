package wire

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/bgp"
	"bilvane.example/evpn/internal/core/vrf"
)

var testEncoder = NewEncoder(65000, 0x0a000001)

func makeList[Element any](count int, makeElement func(index int) Element) []Element {
	list := make([]Element, count)
	for index := range list {
		list[index] = makeElement(index)
	}
	return list
}

func makeIDs[ID ~uint32](count int) []ID {
	return makeList(count, func(index int) ID { return ID(index + 1) })
}

func makeAddress(index int) fabric.Address {
	address := fabric.Address{
		Key:      fabric.Key{VNI: fabric.VNI(70000 + index), MAC: fabric.MAC(0x02_00_00_00_00_01 + index)},
		Sequence: fabric.MaxSequence - fabric.Sequence(index), Rack: fabric.RackID(0x010203 + index), IP: 0x0a010101, Mobility: uint32(index),
	}
	if index%16 == 1 {
		address.IP, address.WithdrawnAt = 0, 1_800_000_000
	}
	return address
}

func makeRevisedAddress(index int) fabric.Address {
	address := makeAddress(index)
	address.Revision = fabric.Timestamp((index+1)%3) << 60
	return address
}

func makeBinding(index int) fabric.Binding {
	address := makeAddress(index)
	binding := fabric.Binding{
		BindingKey: fabric.BindingKey{VNI: address.VNI, IP: fabric.IP{0: 0xfd, 15: byte(index)}},
		MAC:        address.MAC, Sequence: address.Sequence, Rack: address.Rack, WithdrawnAt: address.WithdrawnAt, IsRouter: index%3 == 0,
	}
	if index%16 == 1 {
		binding.IP = fabric.IPv4(0x0a010101).ToIP()
	}
	return binding
}

func makeSegmentDigest(index int) SegmentDigest {
	return SegmentDigest{VNI: fabric.MaxVNI - fabric.VNI(index), RecordCount: 1<<31 + uint32(index), Digest: 1<<63 + uint64(index)}
}

// listMessages returns one message of each type, with count elements in each splittable list.
func listMessages(count int) []Message {
	return []Message{
		&Addresses{IsBulk: true, Records: makeList(count, makeAddress)},
		&Attachments{Records: makeList(count, func(index int) fabric.Attachment {
			return fabric.Attachment{
				Rack: fabric.RackID(index + 1), Switch: 0x0a000002, Sequence: 5, Endpoint: fabric.Endpoint{IP: 6, Port: 7}, State: fabric.LinkState(index % 3),
				IsRemoved: index%6 == 3, IsUntested: index%12 == 6, IsExpired: index%6 == 0 && index%5 != 0,
			}
		})},
		&Subscribe{Subscriptions: makeList(count, func(index int) Subscription {
			digestCount := (index + 2) % 3
			if index%5000 == 4999 {
				digestCount = MaxDigestCount
			}
			return Subscription{VNI: fabric.VNI(index + 1), Digests: makeList(digestCount, func(bucket int) uint64 { return ^uint64(bucket + index) })}
		})},
		&Subscribe{Subscriptions: []Subscription{{VNI: 1, BindingDigests: make([]uint64, MaxBindingDigestCount)}, {VNI: 2, Digests: []uint64{1}, BindingDigests: []uint64{2, 3}}}},
		&Bindings{Records: makeList(count, makeBinding)},
		&Bindings{IsBulk: true, Records: makeList(count, makeBinding)},
		&Unsubscribe{VNIs: makeIDs[fabric.VNI](count)},
		&Hello{Racks: makeIDs[fabric.RackID](3), ImportsAll: true}, &AttachmentRequest{Digests: makeIDs[uint32](3)},
		// Any two flags differ in one of these.
		&Status{IsServing: true, IsMeshComplete: true, IsDiskFailing: true, Component: []fabric.RouterID{1, 2}},
		&Status{HasView: true, IsMeshComplete: true}, &Status{IsDrained: true, IsDiskFailing: true},
		&FeedMode{IsActive: true}, &LookupPolicy{Threshold: 1 << 31, IsOnDemand: true},
		&Selection{Keys: Keys{VNI: 1}, IsFill: true}, &Lookup{Keys{VNI: 2, MACs: []fabric.MAC{3, 1 << 47}}},
		&LookupComplete{Keys{VNI: fabric.MaxVNI, MACs: []fabric.MAC{3}, IPs: []fabric.IP{{0: 0xfd, 15: 1}}}},
		&HostingRacks{VNI: 1, IsVacated: true, Last: fabric.MaxRackID, Racks: makeIDs[fabric.RackID](3)},
		&RackSegments{VNIs: makeIDs[fabric.VNI](count), IsFinal: true},
		&Offer{Segments: makeList(count, makeSegmentDigest)}, &SegmentsComplete{Segments: makeList(count, makeSegmentDigest)},
		&Follow{VNIs: makeIDs[fabric.VNI](count)},
		&DelegatedOffer{Holder: 1 << 31, Incarnation: 1 << 63, Offer: Offer{Segments: makeList(3, makeSegmentDigest)}},
		&RangeDigests{Ranges: []DigestRange{{VNI: fabric.MaxVNI, Depth: MaxRangeDepth, Index: 1<<MaxRangeDepth - 1, Digests: make([]uint64, MaxRangeDigestCount)}, {VNI: 1, IsEnd: true}}},
		&RangeRequest{Ranges: []DigestRange{{VNI: 1, Depth: 1, Index: 1}, {VNI: 2, Digests: []uint64{1 << 63, 2}}}},
		&Subscribe{Subscriptions: []Subscription{{VNI: 1, Digests: []uint64{2}, MayRefine: true}}},
		&Introduction{Incarnation: 1 << 63, Uptime: 2, Watermark: 3, Cursor: Cursor{Incarnation: 1<<63 + 4, Index: 1<<63 + 5, OfferedCount: 1<<63 + 6}},
		&Progress{Cursor: Cursor{Incarnation: 1, Index: 2, OfferedCount: 3}, Watermark: 1 << 62, VerifiedAt: 1<<62 + 1, StoredAt: 1<<62 + 2, HasHeardSwitches: true},
		&Marker{ID: 1 << 63, Asked: makeIDs[fabric.RouterID](3), Answered: makeIDs[fabric.RouterID](2), Age: 1 << 62}, &Marker{ID: 1, NeedsRoutes: true},
		&MarkerAck{ID: 1 << 63, IsPartial: true, Wait: 1 << 61}, &MarkerAck{IsAborted: true}, &Revocation{},
		&UnverifiedRecords{Origin{fabric.Span{Start: 1, End: 2}, true, true}, Records{Addresses: []fabric.Address{{Key: fabric.Key{VNI: 1, MAC: 2}, Sequence: 3, Revision: 4, Rack: 5, IP: 6, Mobility: 7}}}},
		&RackDenial{Records{Addresses: []fabric.Address{{Key: fabric.Key{VNI: 1, MAC: 2}, Sequence: 3, Rack: 5}}}},
		&Denial{Records{Bindings: []fabric.Binding{{BindingKey: fabric.BindingKey{VNI: 1, IP: fabric.IPv4(0x0a000001).ToIP()}, MAC: 2, Sequence: 3, Rack: 4, IsRouter: true}}}},
		&Gaps{}, &Gaps{fabric.Gaps("").Add(fabric.Span{End: 1}).Add(fabric.Span{Start: 2, End: 1 << 62})},
		&Numbering{Origins: []NumberingOrigin{{}, {1 << 31, 1 << 63}}, Relayed: []RelayedNumber{{1, 1 << 47}, {}}},
		&Numbering{First: 1 << 63, Count: 1 << 31}, &ReceiptRequest{}, &RelayOffer{}, &RelayRequest{}, &Receipts{Ranges: []Receipt{{Reflector: 1 << 31, Incarnation: 1 << 63, First: 1, End: 1 << 63}}},
		&Readiness{IsComplete: true, IsProvisional: true, IsOverdue: true, CopyEpoch: 1 << 31, HighestVNI: fabric.MaxVNI, Unreached: makeIDs[fabric.RouterID](2)}, &Lease{Epoch: 1 << 31, Token: 1<<31 + 1, IsStandby: true},
		&Signal{Kind: Resumed}, &Barrier{ID: 1 << 63}, &BarrierAck{ID: 2, IsRefused: true},
		&ClockRequest{SentAt: 1}, &ClockReply{SentAt: 1, Time: 2, IsEstablished: true, Lag: 3, FarthestRoundTrip: 4}, &ClockStep{Step: 3},
		&Adjacency{Reflector: 1, Sequence: 2, Reflectors: makeIDs[fabric.RouterID](2), Switches: makeIDs[fabric.RouterID](1500), Lagging: makeIDs[fabric.RouterID](1), Missing: makeIDs[fabric.RouterID](3)},
		&Reachability{Added: makeIDs[fabric.RouterID](count), Removed: makeIDs[fabric.RouterID](count / 2)},
	}
}

func splitMessages(t testing.TB, stream []byte) (messages [][]byte) {
	t.Helper()
	for len(stream) > 0 {
		_, length, err := bgp.ParseHeader(stream, bgp.MaxExtendedLength)
		if err != nil {
			t.Fatal(err)
		}
		messages, stream = append(messages, stream[:length]), stream[length:]
	}
	return messages
}

func decodeMessage(decoder *Decoder, message []byte) (Message, error) {
	return decoder.Decode(bgp.MessageType(message[bgp.HeaderLength-1]), message[bgp.HeaderLength:])
}

// requireRoundTrip concatenates the lists of the decoded parts, and takes other fields from the last.
func requireRoundTrip(t testing.TB, message Message) {
	t.Helper()
	merged := reflect.New(reflect.TypeOf(message).Elem())
	for _, encoded := range splitMessages(t, testEncoder.Append([]byte{1}, message)[1:]) {
		if segments, isSegments := merged.Interface().(*RackSegments); isSegments && segments.IsFinal {
			t.Fatal("IsFinal is set before the last message")
		}
		part, err := decodeMessage(new(Decoder), encoded)
		if err != nil || reflect.TypeOf(part) != merged.Type() {
			t.Fatalf("%T was decoded as %T: %v", message, part, err)
		}
		for index := range merged.Elem().NumField() {
			field, value := merged.Elem().Field(index), reflect.ValueOf(part).Elem().Field(index)
			if field.Kind() == reflect.Slice {
				value = reflect.AppendSlice(field, value)
			}
			field.Set(value)
		}
	}
	if expected, actual := fmt.Sprint(message), fmt.Sprint(merged.Interface()); expected != actual {
		t.Fatalf("%T %.300s was decoded as %.300s", message, expected, actual)
	}
}

func TestRoundTrip(t *testing.T) {
	for _, count := range []int{1, 3, minPackedAttachmentCount, minPackedAddressCount, MaxAddressCount, MaxListLength, MaxListLength + 1} {
		for _, message := range listMessages(count) {
			requireRoundTrip(t, message)
		}
	}
	requireRoundTrip(t, &RackSegments{IsFinal: true})
}

func TestNetworkMarkersRoundTrip(t *testing.T) {
	requireRoundTrip(t, &NetworkMarker{ID: 1 << 63})
	requireRoundTrip(t, &NetworkReport{ID: 2, Answered: makeIDs[fabric.RouterID](1500), Unanswered: makeIDs[fabric.RouterID](2)})
}

func TestNetworkOffersAndReceiptsRoundTrip(t *testing.T) {
	makeVersion := func(index int) vrf.Version {
		return vrf.Version{Key: vrf.GetDeclarationKey(7, index), Sequence: fabric.MaxSequence, Digest: 1<<31 + uint32(index)}
	}
	requireRoundTrip(t, &NetworkOffer{Versions: makeList(maxVersionCount, makeVersion), IsRequest: true})
	requireRoundTrip(t, &NetworkReceipt{Digests: []BucketDigest{{Bucket: 255, Digest: 1 << 63}}, IsComplete: true})
	requireRoundTrip(t, &NetworkReceiptRequest{})
	requireRoundTrip(t, &NetworkRecords{EndsRequest: true})
	requireRoundTrip(t, &NetworkDigests{Order: 1 << 15})
}

func drawAddress(property *rapid.T) fabric.Address {
	return fabric.Address{
		Key: fabric.Key{
			VNI: fabric.VNI(rapid.Uint32Range(1, uint32(fabric.MaxVNI)).Draw(property, "vni")),
			MAC: fabric.MAC(rapid.Uint64Max(uint64(fabric.BroadcastMAC)).Draw(property, "mac") &^ (1 << 40)),
		},
		Sequence: fabric.Sequence(rapid.Uint64Max(uint64(fabric.MaxSequence)).Draw(property, "sequence")),
		Rack:     fabric.RackID(rapid.Uint32Range(1, uint32(fabric.MaxRackID)).Draw(property, "rack")),
		IP:       fabric.IPv4(rapid.Uint32().Draw(property, "ip")),
		Mobility: rapid.Uint32Max(fabric.MaxMobility).Draw(property, "mobility"), WithdrawnAt: rapid.Uint32().Draw(property, "withdrawn_at"),
	}
}

func TestPackedAddressesRoundTrip(t *testing.T) {
	rapid.Check(t, func(property *rapid.T) {
		// Few distinct records give columns of every width, zero included.
		distinct := rapid.SliceOfN(rapid.Custom(drawAddress), 1, 4).Draw(property, "distinct")
		records := rapid.SliceOfN(rapid.SampledFrom(distinct), minPackedAddressCount, 2*minPackedAddressCount).Draw(property, "records")
		requireRoundTrip(t, &Addresses{IsBulk: rapid.Bool().Draw(property, "is_bulk"), Records: records})
	})
}

func TestRevisedAddressesRoundTrip(t *testing.T) {
	for _, count := range []int{1, 2, minPackedAddressCount, MaxAddressCount} {
		requireRoundTrip(t, &Addresses{IsBulk: count%2 == 0, Records: makeList(count, makeRevisedAddress)})
	}
}

func TestAddressesMatchStandardCodec(t *testing.T) {
	rapid.Check(t, func(property *rapid.T) {
		address := drawAddress(property)
		message := &Addresses{Records: []fabric.Address{address}}
		requireRoundTrip(t, message)
		expected := bgp.Route{
			Type: bgp.RouteMACIP, RD: bgp.NewASRD(65000, uint32(address.VNI)), ESI: address.Rack.ESI(),
			MAC: [6]byte(address.MAC.AppendTo(nil)), Label: uint32(address.VNI),
		}
		if address.IP != 0 {
			expected.IP = address.IP.Addr()
		}
		var update bgp.Update
		if err := update.Parse(testEncoder.Append(nil, message)[bgp.HeaderLength:]); err != nil || !bytes.Equal(update.Reach, expected.AppendTo(nil)) {
			property.Fatalf("NLRI is %x, expected %+v: %v", update.Reach, expected, err)
		}
	})
}

func TestInvalidMessagesAreSkipped(t *testing.T) {
	t.Run("NLRI", func(t *testing.T) { testInvalidMessagesAreSkipped(t, 3) })
	t.Run("packed", func(t *testing.T) { testInvalidMessagesAreSkipped(t, minPackedAddressCount) })
}

func testInvalidMessagesAreSkipped(t *testing.T, recordCount int) {
	encodeAddress := func(change func(*fabric.Address)) []byte {
		records := makeList(recordCount, makeAddress)
		change(&records[1])
		return testEncoder.Append(nil, &Addresses{Records: records})
	}
	encodeAttachment := func(record fabric.Attachment) []byte {
		return testEncoder.Append(nil, &Attachments{Records: slices.Repeat([]fabric.Attachment{record}, recordCount)})
	}
	route := (&bgp.Route{Type: bgp.RouteMACIP, ESI: fabric.RackID(1).ESI(), Label: 1}).AppendTo(nil)
	barrier, rows := testEncoder.Append(nil, &Barrier{}), testEncoder.Append(nil, listMessages(minPackedAddressCount)[0])
	for name, encoded := range map[string][]byte{
		"VNI zero":               encodeAddress(func(address *fabric.Address) { address.VNI = 0 }),
		"rack zero":              encodeAddress(func(address *fabric.Address) { address.Rack = 0 }),
		"multicast MAC":          encodeAddress(func(address *fabric.Address) { address.MAC |= 1 << 40 }),
		"sequence":               encodeAddress(func(address *fabric.Address) { address.Sequence = fabric.MaxSequence + 1 }),
		"mobility":               encodeAddress(func(address *fabric.Address) { address.Mobility = fabric.MaxMobility + 1 }),
		"link state":             encodeAttachment(fabric.Attachment{Rack: 1, Switch: 1, State: untestedState + 1}),
		"attachment of rack 0":   encodeAttachment(fabric.Attachment{Switch: 1}),
		"attachment sequence":    encodeAttachment(fabric.Attachment{Rack: 1, Switch: 1, Sequence: fabric.MaxSequence + 1}),
		"three digests":          testEncoder.Append(nil, &Subscribe{Subscriptions: []Subscription{{VNI: 1, Digests: make([]uint64, 3)}}}),
		"VNI above the range":    testEncoder.Append(nil, &Unsubscribe{VNIs: []fabric.VNI{fabric.MaxVNI + 1}}),
		"signal kind":            testEncoder.Append(nil, &Signal{Kind: signalKindLimit}),
		"unsorted adjacency":     testEncoder.Append(nil, &Adjacency{Reflector: 1, Switches: []fabric.RouterID{2, 1}}),
		"unsorted marker":        testEncoder.Append(nil, &Marker{Asked: []fabric.RouterID{2, 1}}),
		"incarnation zero":       testEncoder.Append(nil, &Introduction{}),
		"negative uptime":        testEncoder.Append(nil, &Introduction{Incarnation: 1, Uptime: -1}),
		"offer of VNI zero":      testEncoder.Append(nil, &Offer{Segments: []SegmentDigest{{}}}),
		"follow of VNI zero":     testEncoder.Append(nil, &Follow{VNIs: []fabric.VNI{0}}),
		"unreached router ID 0":  testEncoder.Append(nil, &Readiness{Unreached: []fabric.RouterID{0}}),
		"truncated rows":         rows[:len(rows)-1],
		"truncated barrier":      barrier[:len(barrier)-1],
		"unversioned route":      bgp.AppendReach(nil, bgp.FamilyEVPN, []byte{1, 1, 1, 1}, route, bgp.AppendInternalAttributes(nil)),
		"unversioned withdrawal": bgp.AppendUnreach(nil, bgp.FamilyEVPN, route),
		"no mandatory attribute": bgp.AppendReach(nil, bgp.FamilyEVPN, []byte{1, 1, 1, 1}, route, nil),
	} {
		message, err := decodeMessage(new(Decoder), encoded)
		if _, isSkipped := errors.AsType[*SkipError](err); !isSkipped || message != nil {
			t.Errorf("%s: decoded %v, %v", name, message, err)
		}
	}
}

func TestUndelimitedRouteResets(t *testing.T) {
	for _, message := range listMessages(1)[:3] {
		encoded := testEncoder.Append(nil, message)
		encoded[bgp.ReachOverhead+4], encoded[bgp.ReachOverhead+5] = 200, 200
		if _, err := decodeMessage(new(Decoder), encoded); !errors.As(err, new(*bgp.Notification)) {
			t.Errorf("%T: error is %v", message, err)
		}
	}
}

func TestCodecDoesNotAllocate(t *testing.T) {
	var decoder Decoder
	var buffer []byte
	for _, message := range listMessages(100) {
		if count := testing.AllocsPerRun(10, func() {
			buffer = testEncoder.Append(buffer[:0], message)
			_, _ = decodeMessage(&decoder, buffer)
		}); count != 0 {
			t.Errorf("%T takes %v allocations", message, count)
		}
	}
}

func FuzzDecode(f *testing.F) {
	for _, message := range slices.Concat(listMessages(2), listMessages(minPackedAddressCount)[:2]) {
		encoded := testEncoder.Append(nil, message)
		f.Add(encoded[bgp.HeaderLength-1], encoded[bgp.HeaderLength:])
	}
	f.Fuzz(func(t *testing.T, messageType byte, body []byte) {
		if message, _ := new(Decoder).Decode(bgp.MessageType(messageType), slices.Clip(body)); message != nil {
			requireRoundTrip(t, message)
		}
	})
}

func BenchmarkAddresses(b *testing.B) {
	message := &Addresses{Records: makeList(MaxAddressCount, makeAddress)}
	buffer, decoder := testEncoder.Append(nil, message), new(Decoder)
	for name, operation := range map[string]func(){
		"append": func() { buffer = testEncoder.Append(buffer[:0], message) },
		"decode": func() { _, _ = decodeMessage(decoder, buffer) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				operation()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*MaxAddressCount), "ns/record")
		})
	}
}
