package links

import (
	"fmt"
	"slices"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
)

const (
	maxCapturedFrames = 2048
	// captureLease is how long a capture outlives its last read.
	captureLease = 2 * time.Second
)

// capture buffers the frames of one link for one reader.
type capture struct {
	api.Capture
	readerID  uint64
	vni       fabric.VNI
	expiresAt fabric.Instant
	// readClock is needed because Deliver is not given the time.
	readClock func() fabric.Instant
}

// ReadCapture starts or renews the capture of readerID on the link to rack, and returns the frames
// since the previous call. A vni of zero captures every tenant segment.
func (s *Set) ReadCapture(readClock func() fabric.Instant, readerID uint64, rack fabric.RackID, vni fabric.VNI) (api.Capture, error) {
	l, err := s.Get(rack)
	if err != nil {
		return api.Capture{}, err
	}
	frames := api.Capture{IsFirstRead: true}
	if previous := l.capture; previous != nil && previous.readerID == readerID {
		frames = previous.Capture
	} else if previous != nil && readClock() < previous.expiresAt {
		return frames, fmt.Errorf("the link to rack %d has another capture, which ends %v after its last read", rack, captureLease)
	}
	l.capture = &capture{readerID: readerID, vni: vni, expiresAt: readClock().Add(captureLease), readClock: readClock}
	return frames, nil
}

// EndCapture ends the capture on the link to rack, if it is that of readerID.
func (s *Set) EndCapture(readerID uint64, rack fabric.RackID) {
	if l := s.Find(rack); l != nil && l.capture != nil && l.capture.readerID == readerID {
		l.capture = nil
	}
}

// CaptureFrame copies frame if an operator is capturing l.
func (s *Set) CaptureFrame(l *Link, vni fabric.VNI, frame []byte) {
	if l.capture != nil {
		s.appendCapture(l, vni, frame)
	}
}

func (s *Set) appendCapture(l *Link, vni fabric.VNI, frame []byte) {
	switch c, now := l.capture, l.capture.readClock(); {
	case s.IsTracing || c.vni != 0 && c.vni != vni:
	case now >= c.expiresAt:
		l.capture = nil
	case len(c.Frames) == maxCapturedFrames:
		c.DropCount++
	default:
		c.Frames = append(c.Frames, api.CapturedFrame{At: s.Clock.Read(now), VNI: vni, Data: slices.Clone(frame)})
		packet.RemoveNetworkTag(c.Frames[len(c.Frames)-1].Data)
	}
}
