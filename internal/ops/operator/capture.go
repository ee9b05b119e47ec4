package operator

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/client"
)

const (
	pollInterval = 50 * time.Millisecond
	// maxQueuedReads bounds the reads of a capture that wait for its output.
	maxQueuedReads = 64

	pcapNanosecondMagic = 0xa1b23c4d
	pcapVersion         = 2 | 4<<16
	pcapSnapLength      = 65535
	pcapLinkEthernet    = 1
)

// CaptureSummary counts the frames written, and those that overflowed the switch's capture buffer or the queue of the output.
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
	request, uncanceled := api.CaptureRequest{ReaderID: rand.Uint64(), Rack: rack, VNI: vni}, context.WithoutCancel(ctx)
	read := func() (api.Capture, error) {
		return AskNode(uncanceled, f, target, client.Bind(api.ReadCapture, request))
	}
	if _, err := read(); err != nil {
		return summary, err
	}
	defer func() {
		// If this request fails, the capture's lease ends it.
		request.ShouldEnd = true
		_, _ = read()
	}()
	output, err := openOutput()
	if err != nil {
		return summary, err
	}
	// An output that blocks must not delay the reads, or the switch would end the capture.
	chunks, writeResult := make(chan []byte, maxQueuedReads), make(chan error, 1)
	ctx, stopReading := context.WithCancel(ctx)
	defer stopReading()
	go func() {
		defer stopReading()
		writeResult <- writeChunks(output, chunks)
	}()
	chunks <- appendWords(nil, pcapNanosecondMagic, pcapVersion, 0, 0, pcapSnapLength, pcapLinkEthernet)
	for isRunning := true; isRunning && (maxFrames <= 0 || summary.FrameCount < maxFrames); {
		isRunning = sleepFor(ctx, pollInterval) == nil
		var capture api.Capture
		if capture, err = read(); err == nil && capture.IsFirstRead {
			err = fmt.Errorf("%s ended the capture between two reads: frames are missing after the first %d", target.Name, summary.FrameCount)
		}
		if err != nil {
			break
		}
		if maxFrames > 0 {
			capture.Frames = capture.Frames[:min(len(capture.Frames), maxFrames-summary.FrameCount)]
		}
		if summary.DropCount += capture.DropCount; len(capture.Frames) == 0 {
			continue
		}
		select {
		case chunks <- encodeFrames(capture.Frames):
			summary.FrameCount += len(capture.Frames)
		default:
			summary.DropCount += len(capture.Frames)
		}
	}
	close(chunks)
	return summary, errors.Join(err, <-writeResult)
}

func writeChunks(output io.Writer, chunks <-chan []byte) error {
	for chunk := range chunks {
		if _, err := output.Write(chunk); err != nil {
			return err
		}
	}
	return nil
}

func encodeFrames(frames []api.CapturedFrame) (records []byte) {
	for _, frame := range frames {
		size := uint32(len(frame.Data))
		records = append(appendWords(records, frame.At.Seconds(), uint32(frame.At%fabric.Timestamp(time.Second)), size, size), frame.Data...)
	}
	return records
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
