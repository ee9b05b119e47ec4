// Package mtu derives the size limit of tenant frames from the underlay's MTU, and reports a frame above it to
// its sender and to the operator.
package mtu

import (
	"cmp"
	"log/slog"
	"maps"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/config"
)

const (
	// Overhead is the difference between the MTUs of the underlay and of a guest: IPv4, UDP, the largest Geneve
	// header and the guest's Ethernet header.
	Overhead = 20 + 8 + packet.MaxHeaderSize + packet.EthernetHeaderSize
	// DefaultGuestMTU is the result of GetGuestMTU for the default underlay.
	DefaultGuestMTU = config.DefaultUnderlayMTU - Overhead

	// Each sender gets errorRate ICMP errors a second (RFC 4443 section 2.4), and one log line per logInterval.
	// On a switch, the senders of one tenant segment share bucketCount limits by hash.
	errorRate      = 100
	logInterval    = time.Minute
	bucketCount    = 64
	maxTenantCount = 16384
)

// GetGuestMTU returns the size of the largest IP packet in an untagged frame. An underlayMTU of zero is the default.
func GetGuestMTU(underlayMTU int) int {
	return cmp.Or(underlayMTU, config.DefaultUnderlayMTU) - Overhead
}

// GetMaxFrameSize returns the size of the largest frame that fits every encapsulation.
func GetMaxFrameSize(underlayMTU int) int {
	return GetGuestMTU(underlayMTU) + packet.EthernetHeaderSize
}

// LimitFrameSize returns size, or GetMaxFrameSize if that is less. A size may have been recorded under a higher underlayMTU.
func LimitFrameSize(size, underlayMTU int) int { return min(size, GetMaxFrameSize(underlayMTU)) }

// Reporter handles the frames that exceed GetMaxFrameSize. The zero value is ready.
type Reporter struct {
	// senders has the tenant segments with an oversize frame in the current or the previous logInterval.
	senders map[fabric.VNI]*tenantSenders
	sweepAt fabric.Instant
	reply   []byte
}

type tenantSenders struct {
	limits [bucketCount]SenderLimits
	usedAt fabric.Instant
}

// SenderLimits holds the rate limits of one sender. The zero value is ready.
type SenderLimits struct {
	errors    fabric.TokenBucket
	nextLogAt fabric.Instant
}

// ReportOversize is ReportWithinLimits for a sender that is known only by the source MAC of frame.
func (reporter *Reporter) ReportOversize(now fabric.Instant, logger *slog.Logger, underlayMTU int, vni fabric.VNI, frame []byte) []byte {
	if now >= reporter.sweepAt {
		reporter.sweepAt = now.Add(logInterval)
		maps.DeleteFunc(reporter.senders, func(_ fabric.VNI, tenant *tenantSenders) bool { return now.Sub(tenant.usedAt) >= logInterval })
	}
	tenant := reporter.senders[vni]
	if tenant == nil {
		if reporter.senders == nil {
			reporter.senders = map[fabric.VNI]*tenantSenders{}
		}
		if len(reporter.senders) == maxTenantCount {
			// This bounds the memory, and only renews the limits early.
			clear(reporter.senders)
		}
		tenant = &tenantSenders{}
		reporter.senders[vni] = tenant
	}
	tenant.usedAt = now
	return reporter.ReportWithinLimits(now, logger, underlayMTU, vni, frame, &tenant.limits[packet.Mix(uint64(packet.GetSource(frame)))%bucketCount])
}

// ReportWithinLimits logs the drop of frame, and returns the ICMP error for its sender, which is valid until the next
// call. The result is empty if the frame permits no error, or limits has no token.
func (reporter *Reporter) ReportWithinLimits(now fabric.Instant, logger *slog.Logger, underlayMTU int, vni fabric.VNI, frame []byte, limits *SenderLimits) []byte {
	if now >= limits.nextLogAt {
		limits.nextLogAt = now.Add(logInterval)
		logger.Warn("dropped an oversize frame: lower the guest's MTU, or raise underlay_mtu",
			"vni", vni, "mac", packet.GetSource(frame), "frame_size", len(frame), "max_guest_mtu", GetGuestMTU(underlayMTU))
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
