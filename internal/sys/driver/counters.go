package driver

import (
	"sync/atomic"

	"bilvane.example/evpn/api"
)

type counters struct {
	wakeUps, datagramsReceived, datagramsSent, streamBytesReceived, streamBytesSent atomic.Uint64
	sendErrors, receiveErrors, acceptErrors, connectionErrors                       atomic.Uint64
}

// GetCounters returns the current totals. The overflow counts are 0 after shutdown.
func (driver *Driver) GetCounters() api.SocketCounters {
	driver.mutex.Lock()
	defer driver.mutex.Unlock()
	live := &driver.counters
	return api.SocketCounters{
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
