package packet

import (
	"bytes"
	"slices"
	"testing"

	"bilvane.example/evpn/api/fabric"
)

func addHeadroom(data []byte) []byte { return append(make([]byte, CompactHeadroom), data...) }

// listLargestDatagrams returns each sample with the largest frame or padding, and broadcasts for each number of racks.
func listLargestDatagrams() (samples []Packet) {
	for _, sample := range makeSamples() {
		for _, token := range []uint64{0, 7} {
			sample.Frame, sample.EchoToken = make([]byte, DefaultMaxFrameSize), token
			if sample.Kind == KindEchoRequest || sample.Kind == KindLinkProbe {
				sample.ProbeSize = DefaultMaxFrameSize
			}
			samples = append(samples, sample)
			for count := range len(sample.Racks) {
				shorter := sample
				shorter.Racks = sample.Racks[:count+1]
				samples = append(samples, shorter)
			}
		}
	}
	return samples
}

func TestSplitDatagramsFitAndKeepTheirEffect(t *testing.T) {
	for _, sample := range listLargestDatagrams() {
		datagram := Append(nil, &sample)
		parts := SplitHeader(datagram)
		if parts == nil {
			parts = [][]byte{datagram}
		}
		var original Packet
		var racks []fabric.RackID
		var tokenSum uint64
		frameCount := 0
		for _, part := range parts {
			compact := Compact(addHeadroom(part))
			if limit := MaxCompactHeaderSize + DefaultMaxFrameSize; len(compact) > limit {
				t.Errorf("kind %d with a header of %d words: %d compact bytes exceed %d", sample.Kind, datagram[0], len(compact), limit)
			}
			var decoded Packet
			if err := Decode(Expand(addHeadroom(compact)), &decoded); err != nil {
				t.Fatalf("kind %d: %v", sample.Kind, err)
			}
			racks, tokenSum = append(racks, decoded.Racks...), tokenSum+decoded.EchoToken
			if decoded.Frame != nil && decoded.CopyID == sample.CopyID {
				frameCount++
			}
		}
		if err := Decode(datagram, &original); err != nil || !slices.Equal(racks, original.Racks) || tokenSum != original.EchoToken ||
			sample.Kind.HasFrame() && sample.Kind != KindBroadcast && frameCount != 1 {
			t.Errorf("kind %d: got racks %v, token %d, %d frames, error %v; expected %v, %d", sample.Kind, racks, tokenSum, frameCount, err, original.Racks, original.EchoToken)
		}
	}
}

func FuzzCompact(f *testing.F) {
	for _, sample := range makeSamples() {
		f.Add(Append(nil, &sample))
		f.Add(Compact(addHeadroom(Append(nil, &sample))))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		Expand(addHeadroom(data))
		SplitHeader(data)
		if restored := Expand(addHeadroom(Compact(addHeadroom(data)))); !bytes.Equal(restored, data) {
			t.Errorf("got %x, expected %x", restored, data)
		}
	})
}
