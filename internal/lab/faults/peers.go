package faults

import (
	"time"

	"bilvane.example/evpn/api/fabric"
)

// peerCacheBits covers the 210 peers of a reflector of the reference fabric with few collisions.
const peerCacheBits = 10

// cachedPeer is what the emulator needs for each datagram. A process that has just woken up has cold
// caches, and a lookup in the Directory then costs five misses.
type cachedPeer struct {
	node                        *Node
	endpoint                    fabric.Endpoint
	outboundDelay, inboundDelay time.Duration
}

// findPeer returns the node at endpoint, and its delays.
func (emulator *Emulator) findPeer(endpoint fabric.Endpoint) cachedPeer {
	entry := &emulator.peers[(uint32(endpoint.IP)<<16^uint32(endpoint.Port))*0x9e3779b1>>(32-peerCacheBits)]
	if entry.node == nil || entry.endpoint != endpoint {
		peer := emulator.options.Directory.findNode(endpoint)
		*entry = cachedPeer{peer, endpoint, emulator.getOutboundDelay(peer), emulator.getInboundDelay(peer)}
	}
	return *entry
}
