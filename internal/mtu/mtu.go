// Package mtu derives the size limit of tenant frames from the underlay's MTU, and reports a frame above it to
// its sender and to the operator.
package mtu

import (
	"cmp"
	"log/slog"
	"time"

	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/packet"
)

const (
	// Overhead is the difference between the MTUs of the underlay and of a guest: IPv4, UDP, the largest Geneve
	// header and the guest's Ethernet header.
	Overhead = 20 + 8 + packet.MaxHeaderSize + packet.EthernetHeaderSize
	// DefaultGuestMTU is the result of GetGuestMTU for the default underlay.
	DefaultGuestMTU = config.DefaultUnderlayMTU - Overhead

	// Each sender gets errorRate ICMP errors a second (RFC 4443 section 2.4), and one log line per logInterval.
	// Senders share bucketCount limits by hash.
	errorRate   = 100
	logInterval = time.Minute
	bucketCount = 64
)

// GetGuestMTU returns the size of the largest IP packet in an untagged frame. An underlayMTU of zero is the default.
func GetGuestMTU(underlayMTU int) int {
	return cmp.Or(underlayMTU, config.DefaultUnderlayMTU) - Overhead
}

// GetMaxFrameSize returns the size of the largest frame that fits every encapsulation.
func GetMaxFrameSize(underlayMTU int) int {
	return GetGuestMTU(underlayMTU) + packet.EthernetHeaderSize
}

// Reporter handles the frames that exceed GetMaxFrameSize. The zero value is ready.
type Reporter struct {
	// senders is nil until the first frame.
	senders *[bucketCount]senderLimits
	reply   []byte
}

type senderLimits struct {
	errors    fabric.TokenBucket
	nextLogAt fabric.Instant
}

// ReportOversize logs the drop of frame, and returns the ICMP error for its sender, which is valid until the next
// call. The result is empty if the frame permits no error, or the sender is at its rate limit.
func (reporter *Reporter) ReportOversize(now fabric.Instant, logger *slog.Logger, underlayMTU int, vni fabric.VNI, frame []byte) []byte {
	if reporter.senders == nil {
		reporter.senders = new([bucketCount]senderLimits)
	}
	source := packet.GetSource(frame)
	limits := &reporter.senders[packet.Mix(packet.Mix(uint64(vni))^uint64(source))%bucketCount]
	if now >= limits.nextLogAt {
		limits.nextLogAt = now.Add(logInterval)
		logger.Warn("dropped an oversize frame: lower the guest's MTU, or raise underlay_mtu",
			"vni", vni, "mac", source, "frame_size", len(frame), "max_guest_mtu", GetGuestMTU(underlayMTU))
	}
	remaining, hasToken := limits.errors.Take(now, errorRate, errorRate)
	if !hasToken {
		return nil
	}
	if reporter.reply = packet.AppendTooBig(reporter.reply[:0], frame, GetMaxFrameSize(underlayMTU)); len(reporter.reply) > 0 {
		limits.errors = remaining
	}
	return reporter.reply
}
