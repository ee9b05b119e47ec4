package api

import "time"

// SocketCounters holds totals since the start of the process.
type SocketCounters struct {
	WakeUps             uint64 `json:"wake_ups"`
	DatagramsReceived   uint64 `json:"datagrams_received"`
	DatagramsSent       uint64 `json:"datagrams_sent"`
	StreamBytesReceived uint64 `json:"stream_bytes_received"`
	StreamBytesSent     uint64 `json:"stream_bytes_sent"`
	// SendErrors counts the datagrams that the kernel refused.
	SendErrors    uint64 `json:"send_errors"`
	ReceiveErrors uint64 `json:"receive_errors"`
	AcceptErrors  uint64 `json:"accept_errors"`
	// ConnectionErrors counts failed dials, stream reads and stream writes.
	ConnectionErrors uint64 `json:"connection_errors"`
	// DataOverflows and LivenessOverflows count the datagrams dropped at a full socket buffer.
	DataOverflows     uint64 `json:"data_overflows"`
	LivenessOverflows uint64 `json:"liveness_overflows"`
	// OverloadDrops counts the frames of the busiest senders that were dropped because the data socket had a backlog.
	OverloadDrops uint64 `json:"overload_drops"`
}

// TLSCounters holds totals since the start of the process.
type TLSCounters struct {
	Handshakes uint64 `json:"handshakes"`
	// Failures counts the connections that a certificate, an alert or an invalid record ended.
	Failures uint64 `json:"failures"`
}

// CertificateStatus describes the certificate that new connections use.
type CertificateStatus struct {
	ExpiresAt time.Time `json:"expires_at"`
	// AuthorityExpiresAt is the expiry of its issuer, after which no peer accepts it either.
	AuthorityExpiresAt time.Time `json:"authority_expires_at"`
	// ReloadError is why the present files were refused, so that earlier ones are still in use.
	ReloadError string `json:"reload_error,omitempty"`
}
