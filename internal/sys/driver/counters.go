package driver

import "sync/atomic"

// Counters holds totals since Open.
type Counters struct {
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
}

type counters struct {
	wakeUps, datagramsReceived, datagramsSent, streamBytesReceived, streamBytesSent atomic.Uint64
	sendErrors, receiveErrors, acceptErrors, connectionErrors                       atomic.Uint64
}

// GetCounters returns the current totals. The overflow counts are 0 after shutdown.
func (driver *Driver) GetCounters() Counters {
	driver.mutex.Lock()
	defer driver.mutex.Unlock()
	live := &driver.counters
	return Counters{
		WakeUps:             live.wakeUps.Load(),
		DatagramsReceived:   live.datagramsReceived.Load(),
		DatagramsSent:       live.datagramsSent.Load(),
		StreamBytesReceived: live.streamBytesReceived.Load(),
		StreamBytesSent:     live.streamBytesSent.Load(),
		SendErrors:          live.sendErrors.Load(),
		ReceiveErrors:       live.receiveErrors.Load(),
		AcceptErrors:        live.acceptErrors.Load(),
		ConnectionErrors:    live.connectionErrors.Load(),
		DataOverflows:       getOverflowCount(driver.dataFD),
		LivenessOverflows:   getOverflowCount(driver.livenessFD),
	}
}
