package driver

import (
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/sys/inherit"
)

func getSocketName(local fabric.Endpoint) string { return "udp " + local.String() }

// OfferSockets keeps both datagram sockets bound for the next program of this process, so that their input waits for it. It runs on the loop.
func (driver *Driver) OfferSockets() {
	inherit.OfferDescriptor(getSocketName(driver.local), driver.dataFD)
	inherit.OfferDescriptor(getSocketName(getChannelEndpoint(driver.local, node.LivenessChannel)), driver.livenessFD)
}
