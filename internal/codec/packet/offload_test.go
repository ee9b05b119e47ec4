package packet

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"net"
	"slices"
	"testing"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"
)

// segmentSpec describes a TCP segment, which gopacket encodes as the independent oracle.
type segmentSpec struct {
	isIPv6, hasVLAN bool
	trafficClass    uint8
	identification  uint16
	tcp             layers.TCP
	payload         []byte
}

func (spec segmentSpec) encode(t testing.TB) []byte {
	ipv4 := &layers.IPv4{Version: 4, TOS: spec.trafficClass, Id: spec.identification, TTL: 64, Protocol: layers.IPProtocolTCP, SrcIP: net.IP{10, 0, 0, 1}, DstIP: net.IP{10, 0, 0, 2}}
	ethernet := &layers.Ethernet{SrcMAC: net.HardwareAddr{2, 0, 0, 0, 0, 1}, DstMAC: net.HardwareAddr{2, 0, 0, 0, 0, 2}, EthernetType: layers.EthernetTypeIPv4}
	var ip interface {
		gopacket.NetworkLayer
		gopacket.SerializableLayer
	} = ipv4
	if spec.isIPv6 {
		ethernet.EthernetType = layers.EthernetTypeIPv6
		ip = &layers.IPv6{Version: 6, TrafficClass: spec.trafficClass, HopLimit: 64, NextHeader: layers.IPProtocolTCP, SrcIP: net.ParseIP("fd00::1"), DstIP: net.ParseIP("fd00::2")}
	}
	stack := []gopacket.SerializableLayer{ethernet}
	if spec.hasVLAN {
		stack = append(stack, &layers.Dot1Q{VLANIdentifier: 7, Type: ethernet.EthernetType})
		ethernet.EthernetType = layers.EthernetTypeDot1Q
	}
	spec.tcp.Options = []layers.TCPOption{{OptionType: layers.TCPOptionKindTimestamps, OptionData: make([]byte, 8)}}
	buffer := gopacket.NewSerializeBuffer()
	if err := spec.tcp.SetNetworkLayerForChecksum(ip); err != nil {
		t.Fatal(err)
	}
	if err := gopacket.SerializeLayers(buffer, gopacket.SerializeOptions{FixLengths: true, ComputeChecksums: true}, append(stack, ip, &spec.tcp, gopacket.Payload(spec.payload))...); err != nil {
		t.Fatal(err)
	}
	return buffer.Bytes()
}

const testSegmentSize = 1001

func makeLargeSegment(isIPv6, hasVLAN bool) segmentSpec {
	payload := make([]byte, 3*testSegmentSize+5)
	_, _ = rand.NewChaCha8([32]byte{}).Read(payload)
	return segmentSpec{isIPv6: isIPv6, hasVLAN: hasVLAN, trafficClass: 2, identification: 0xfffe, tcp: layers.TCP{Seq: 0xffffff00, ACK: true, PSH: true}, payload: payload}
}

// listSegments returns what a network card would make of spec.
func (spec segmentSpec) listSegments() (segments []segmentSpec) {
	for chunk := range slices.Chunk(spec.payload, testSegmentSize) {
		next, isLast := spec, len(chunk) < testSegmentSize
		next.payload, next.identification, next.tcp.Seq = chunk, spec.identification+uint16(len(segments)), spec.tcp.Seq+uint32(testSegmentSize*len(segments))
		next.tcp.CWR, next.tcp.PSH, next.tcp.FIN = spec.tcp.CWR && len(segments) == 0, spec.tcp.PSH && isLast, spec.tcp.FIN && isLast
		segments = append(segments, next)
	}
	return segments
}

func expectSplit(t *testing.T, data []byte, expected []segmentSpec) {
	t.Helper()
	var frames [][]byte
	SplitOffloaded(data, func(frame []byte) { frames = append(frames, slices.Clone(frame)); clear(frame) })
	if !slices.EqualFunc(frames, expected, func(frame []byte, spec segmentSpec) bool { return bytes.Equal(frame, spec.encode(t)) }) {
		t.Errorf("got %d frames that differ from the %d expected of IPv6 %t, VLAN %t", len(frames), len(expected), expected[0].isIPv6, expected[0].hasVLAN)
	}
}

func coalesceSegments(t testing.TB, segments []segmentSpec) (data []byte, count int) {
	var coalescer Coalescer
	for count < len(segments) && coalescer.AddFrame(segments[count].encode(t)) {
		count++
	}
	return coalescer.TakeFrame(), count
}

func TestSplitAndCoalesceMatchOracle(t *testing.T) {
	for variant := range 4 {
		large := makeLargeSegment(variant&1 != 0, variant&2 != 0)
		data, count := coalesceSegments(t, large.listSegments())
		if count != 4 {
			t.Fatalf("variant %d: coalesced %d segments, expected 4", variant, count)
		}
		expectSplit(t, data, large.listSegments())

		large.tcp.CWR, large.tcp.FIN = true, true
		header := []byte{0, []byte{offloadTCPv4, offloadTCPv6}[variant&1] | offloadECN, 0, 0}
		expectSplit(t, slices.Concat(binary.NativeEndian.AppendUint16(header, testSegmentSize), make([]byte, 4), large.encode(t)), large.listSegments())
	}
}

func TestPartialChecksumIsCompleted(t *testing.T) {
	large := makeLargeSegment(false, true)
	data, _ := coalesceSegments(t, large.listSegments())
	data[1] = 0
	expectSplit(t, data, []segmentSpec{large})
}

func TestCoalescerRefusesAnyOtherSegment(t *testing.T) {
	for variant := range 4 {
		segments := makeLargeSegment(variant&1 != 0, variant&2 != 0).listSegments()
		for name, change := range map[string]func(*segmentSpec){
			"congestion mark": func(spec *segmentSpec) { spec.trafficClass = 3 }, "CWR": func(spec *segmentSpec) { spec.tcp.CWR = true },
			"ECE": func(spec *segmentSpec) { spec.tcp.ECE = true }, "gap": func(spec *segmentSpec) { spec.tcp.Seq++ },
			"port": func(spec *segmentSpec) { spec.tcp.SrcPort++ }, "window": func(spec *segmentSpec) { spec.tcp.Window++ },
			"acknowledgement": func(spec *segmentSpec) { spec.tcp.Ack++ }, "size": func(spec *segmentSpec) { spec.payload = make([]byte, testSegmentSize+1) },
		} {
			second := segments[1]
			change(&second)
			if _, count := coalesceSegments(t, []segmentSpec{segments[0], second}); count != 1 {
				t.Errorf("variant %d: coalesced a segment with another %s", variant, name)
			}
		}
		for index := range segments[1].encode(t) {
			var coalescer Coalescer
			damaged := segments[1].encode(t)
			damaged[index] ^= 4
			if coalescer.AddFrame(segments[0].encode(t)); coalescer.AddFrame(damaged) {
				t.Errorf("variant %d: coalesced a segment that is damaged at byte %d", variant, index)
			}
		}
	}
}

func TestInvalidOffloadHeaderGivesNoFrame(t *testing.T) {
	for name, change := range map[string]func(data []byte){
		"UDP offload": func(data []byte) { data[1] = 5 }, "other IP version": func(data []byte) { data[1] = offloadTCPv6 },
		"segment size": func(data []byte) { data[4], data[5] = 0, 0 }, "checksum start": func(data []byte) { data[6]++ },
		"checksum beyond the frame": func(data []byte) { data[1], data[8], data[9] = 0, 0xff, 0xff },
		"checksum in the MAC":       func(data []byte) { clear(data[1:OffloadHeaderSize]) },
	} {
		data, _ := coalesceSegments(t, makeLargeSegment(false, false).listSegments())
		if change(data); SplitOffloaded(data, func([]byte) {}) != 0 {
			t.Errorf("%s: got frames, expected none", name)
		}
	}
}

// FuzzOffload requires that coalescing and splitting restore the frames of any input.
func FuzzOffload(f *testing.F) {
	for variant := range 4 {
		// A short seed keeps the fuzzer's minimization fast.
		segment := makeLargeSegment(variant&1 != 0, variant&2 != 0)
		segment.payload = segment.payload[:30]
		data := slices.Concat(binary.NativeEndian.AppendUint16([]byte{0, []byte{offloadTCPv4, offloadTCPv6}[variant&1], 0, 0}, minSegmentSize), make([]byte, 4), segment.encode(f))
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var coalescer Coalescer
		var sent, restored [][]byte
		flush := func() {
			SplitOffloaded(coalescer.TakeFrame(), func(frame []byte) { restored = append(restored, slices.Clone(frame)) })
		}
		SplitOffloaded(slices.Clone(data), func(frame []byte) {
			if sent = append(sent, slices.Clone(frame)); !coalescer.AddFrame(frame) {
				flush()
				coalescer.AddFrame(frame)
			}
		})
		if coalescer.Count() > 0 {
			flush()
		}
		if !slices.EqualFunc(sent, restored, bytes.Equal) {
			t.Errorf("%d frames differ from the %d sent", len(restored), len(sent))
		}
	})
}
