package operator

import (
	"context"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"time"

	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
)

const (
	pollInterval = 50 * time.Millisecond

	pcapNanosecondMagic = 0xa1b23c4d
	pcapVersion         = 2 | 4<<16
	pcapSnapLength      = 65535
	pcapLinkEthernet    = 1
)

// CaptureSummary counts the frames written, and those that overflowed the switch's capture buffer.
type CaptureSummary struct {
	FrameCount int `json:"frames"`
	DropCount  int `json:"dropped"`
}

// CaptureLink writes the frames of the link between target and rack as pcap, until ctx ends or
// maxFrames, if positive, are written. It calls openOutput once the switch has started to capture.
// The format is written here because importing gopacket would add its init cost to every switch.
func (f *Fabric) CaptureLink(
	ctx context.Context, target *Node, rack fabric.RackID, vni fabric.VNI, maxFrames int, openOutput func() (io.Writer, error),
) (summary CaptureSummary, err error) {
	query := admin.ReadCapture.Bind(admin.CaptureRequest{ReaderID: rand.Uint64(), Rack: rack, VNI: vni})
	read := func() (node.Capture, error) { return AskNode(context.WithoutCancel(ctx), f, target, query) }
	if _, err := read(); err != nil {
		return summary, err
	}
	output, err := openOutput()
	if err != nil {
		return summary, err
	}
	_, err = output.Write(appendWords(nil, pcapNanosecondMagic, pcapVersion, 0, 0, pcapSnapLength, pcapLinkEthernet))
	for isRunning := true; isRunning && err == nil && (maxFrames <= 0 || summary.FrameCount < maxFrames); {
		isRunning = sleepFor(ctx, pollInterval) == nil
		var capture node.Capture
		if capture, err = read(); err != nil {
			break
		}
		if maxFrames > 0 {
			capture.Frames = capture.Frames[:min(len(capture.Frames), maxFrames-summary.FrameCount)]
		}
		var records []byte
		for _, frame := range capture.Frames {
			size := uint32(len(frame.Data))
			records = append(appendWords(records, frame.At.Seconds(), uint32(frame.At%fabric.Timestamp(time.Second)), size, size), frame.Data...)
		}
		summary.FrameCount, summary.DropCount = summary.FrameCount+len(capture.Frames), summary.DropCount+capture.DropCount
		_, err = output.Write(records)
	}
	return summary, err
}

func appendWords(data []byte, words ...uint32) []byte {
	for _, word := range words {
		data = binary.LittleEndian.AppendUint32(data, word)
	}
	return data
}

func sleepFor(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(duration):
		return nil
	}
}
