package wire

import (
	"bytes"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"
	"github.com/gopacket/gopacket/pcapgo"
	gobgp "github.com/osrg/gobgp/v4/pkg/packet/bgp"
)

// updateTypeCount is the number of leading entries of listMessages that are UPDATEs.
const updateTypeCount = 7

// listLongestUpdates shortens the two lists that would be packed.
func listLongestUpdates(count int) []Message {
	messages := listMessages(count)[:updateTypeCount]
	messages[0], messages[1] = listMessages(minPackedAddressCount - 1)[0], listMessages(minPackedAttachmentCount - 1)[1]
	return messages
}

func TestGoBGPParsesUpdates(t *testing.T) {
	for _, message := range listLongestUpdates(2000) {
		for _, encoded := range splitMessages(t, testEncoder.Append(nil, message)) {
			if _, err := gobgp.ParseBGPMessage(encoded, &gobgp.MarshallingOption{ExtendedMessage: true}); err != nil {
				t.Errorf("%T: %v", message, err)
			}
		}
	}
}

func encodeCapture(t *testing.T, payload []byte) []byte {
	t.Helper()
	var capture bytes.Buffer
	writer, offset := pcapgo.NewWriter(&capture), 0
	if err := writer.WriteFileHeader(1<<16, layers.LinkTypeRaw); err != nil {
		t.Fatal(err)
	}
	for segment := range slices.Chunk(payload, 30000) {
		packet := gopacket.NewSerializeBuffer()
		if err := gopacket.SerializeLayers(packet, gopacket.SerializeOptions{FixLengths: true},
			&layers.IPv4{Version: 4, TTL: 64, Protocol: layers.IPProtocolTCP, SrcIP: []byte{10, 0, 0, 1}, DstIP: []byte{10, 0, 0, 2}},
			&layers.TCP{SrcPort: 40000, DstPort: 179, Seq: uint32(offset), ACK: true, Window: 1000}, gopacket.Payload(segment)); err != nil {
			t.Fatal(err)
		}
		length := len(packet.Bytes())
		if err := writer.WritePacket(gopacket.CaptureInfo{CaptureLength: length, Length: length}, packet.Bytes()); err != nil {
			t.Fatal(err)
		}
		offset += len(segment)
	}
	return capture.Bytes()
}

func runTshark(t *testing.T, stream []byte, arguments ...string) string {
	t.Helper()
	if _, err := exec.LookPath("tshark"); err != nil && os.Getenv("CI") == "" {
		t.Skip("tshark is not installed")
	}
	command := exec.CommandContext(t.Context(), "tshark", append([]string{"-n", "-r", "-", "-T", "fields"}, arguments...)...)
	command.Stdin = bytes.NewReader(encodeCapture(t, stream))
	output, err := command.Output()
	if err != nil {
		t.Fatalf("%v: %v", command, err)
	}
	return string(output)
}

func TestTsharkDecodesUpdates(t *testing.T) {
	var stream []byte
	for _, message := range listMessages(2)[:updateTypeCount] {
		stream = testEncoder.Append(stream, message)
	}
	output := runTshark(t, stream,
		"-e", "bgp.type", "-e", "bgp.evpn.nlri.rt", "-e", "bgp.evpn.nlri.mac_addr", "-e", "_ws.malformed", "-e", "_ws.expert.message")
	const macs = "02:00:00:00:00:01,02:00:00:00:00:02"
	// The only expert message is the note that tshark adds to any MAC-only route.
	const expected = "2,2,2,2,2,2,2\t2,2,1,4,1,4,2,2,2,2\t" + macs + "," + macs + "," + macs + "\t\tIP Address: NOT INCLUDED"
	if actual := strings.TrimSpace(output); actual != expected {
		t.Fatalf("tshark printed %q, expected %q", actual, expected)
	}
}

func TestTsharkDecodesExtendedMessages(t *testing.T) {
	const count = 1500
	decodeField := func(stream []byte, filter, field string) []string {
		return strings.Fields(runTshark(t, stream,
			"-X", "lua_script:../../../examples/wireshark.lua", "-d", "tcp.port==179,bgp-extended", "-Y", filter, "-E", "aggregator=/s", "-e", field))
	}
	const isMalformed = `_ws.malformed || _ws.expert.severity == "Error"`
	var stream []byte
	for _, message := range slices.Concat(listLongestUpdates(count), listMessages(count)) {
		stream = testEncoder.Append(stream, message)
	}
	if messages := decodeField(stream, isMalformed, "_ws.expert.message"); len(messages) > 0 {
		t.Errorf("malformed packets: %.500s", strings.Join(messages, " "))
	}
	// Each address and binding is one route, and each attachment two.
	const routeCount = minPackedAddressCount - 1 + 2*(minPackedAttachmentCount-1) + 4*count
	if routes := decodeField(stream, "bgp", "bgp.evpn.nlri.rt"); len(routes) != routeCount {
		t.Errorf("tshark decoded %d EVPN routes, expected %d", len(routes), routeCount)
	}
	first := testEncoder.Append(nil, &Bindings{Records: makeList(600, makeBinding)})
	routeOffset := bytes.Index(first, makeAddress(500).MAC.AppendTo(nil)) - 25
	first[routeOffset+1]++
	if len(decodeField(first, isMalformed, "frame.number")) == 0 {
		t.Error("a wrong route length beyond byte 4,096 went unnoticed")
	}
}
