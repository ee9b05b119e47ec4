package wire

import (
	"bytes"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"
	"github.com/gopacket/gopacket/pcapgo"
	gobgp "github.com/osrg/gobgp/v4/pkg/packet/bgp"
)

// updateTypeCount is the number of leading entries of listMessages that are UPDATEs.
const updateTypeCount = 5

func TestGoBGPParsesUpdates(t *testing.T) {
	for _, message := range listMessages(2000)[:updateTypeCount] {
		for _, encoded := range splitMessages(t, testEncoder.Append(nil, message)) {
			if _, err := gobgp.ParseBGPMessage(encoded, &gobgp.MarshallingOption{ExtendedMessage: true}); err != nil {
				t.Errorf("%T: %v", message, err)
			}
		}
	}
}

func encodeCapture(t *testing.T, payload []byte) []byte {
	t.Helper()
	packet := gopacket.NewSerializeBuffer()
	if err := gopacket.SerializeLayers(packet, gopacket.SerializeOptions{FixLengths: true},
		&layers.IPv4{Version: 4, TTL: 64, Protocol: layers.IPProtocolTCP, SrcIP: []byte{10, 0, 0, 1}, DstIP: []byte{10, 0, 0, 2}},
		&layers.TCP{SrcPort: 40000, DstPort: 179, ACK: true, Window: 1000}, gopacket.Payload(payload)); err != nil {
		t.Fatal(err)
	}
	var capture bytes.Buffer
	writer, length := pcapgo.NewWriter(&capture), len(packet.Bytes())
	if err := writer.WriteFileHeader(1<<16, layers.LinkTypeRaw); err != nil {
		t.Fatal(err)
	}
	if err := writer.WritePacket(gopacket.CaptureInfo{CaptureLength: length, Length: length}, packet.Bytes()); err != nil {
		t.Fatal(err)
	}
	return capture.Bytes()
}

func TestTsharkDecodesUpdates(t *testing.T) {
	if _, err := exec.LookPath("tshark"); err != nil && os.Getenv("CI") == "" {
		t.Skip("tshark is not installed")
	}
	var stream []byte
	for _, message := range listMessages(2)[:updateTypeCount] {
		stream = testEncoder.Append(stream, message)
	}
	command := exec.CommandContext(t.Context(), "tshark", "-n", "-r", "-", "-T", "fields",
		"-e", "bgp.type", "-e", "bgp.evpn.nlri.rt", "-e", "bgp.evpn.nlri.mac_addr", "-e", "_ws.malformed", "-e", "_ws.expert.message")
	command.Stdin = bytes.NewReader(encodeCapture(t, stream))
	output, err := command.Output()
	// The only expert message is the note that tshark adds to any MAC-only route.
	const expected = "2,2,2,2,2\t2,2,1,4,1,4\t02:00:00:00:00:01,02:00:00:00:00:02\t\tIP Address: NOT INCLUDED"
	if actual := strings.TrimSpace(string(output)); err != nil || actual != expected {
		t.Fatalf("tshark printed %q, expected %q: %v", actual, expected, err)
	}
}
