package workload

import (
	"errors"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/core/vrf"
	"bilvane.example/evpn/internal/lab/history"
	"bilvane.example/evpn/internal/lab/plan"
	"bilvane.example/evpn/internal/lab/topology"
	"bilvane.example/evpn/internal/rack"
)

const (
	echoPort    = 7
	discardPort = 9

	broadcastIP fabric.IPv4 = 1<<32 - 1
)

// findNextPacket advances to the next packet whose source is ever local, or to the first one more
// than maxLookahead after elapsed.
func (workload *Workload) findNextPacket(elapsed time.Duration) {
	for {
		workload.nextPacket, workload.hasNextPacket = workload.packets.Next()
		_, mayBeLocal := workload.locations[workload.nextPacket.Source]
		if !workload.hasNextPacket || mayBeLocal || workload.nextPacket.At > elapsed+maxLookahead {
			return
		}
	}
}

// sendPackets sends the packets that are scheduled up to elapsed after the start of the load.
func (workload *Workload) sendPackets(now fabric.Instant, elapsed time.Duration) {
	workload.sendIPQueries(now, elapsed)
	for workload.hasNextPacket && workload.nextPacket.At <= elapsed {
		workload.sendPlannedPacket(now, &workload.nextPacket)
		workload.findNextPacket(elapsed)
	}
}

// sendPlannedPacket skips a bridged unicast packet between two VMs of one rack, which never enters the fabric.
func (workload *Workload) sendPlannedPacket(now fabric.Instant, planned *plan.Packet) {
	sourceRack := workload.locations[planned.Source]
	if sourceRack == fabric.NoRack {
		return
	}
	udp := workload.plan.AddressUDP(planned.Source, planned.Destination, planned.SourcePort, discardPort)
	switch {
	case planned.IsBroadcast:
		udp.DestinationMAC, udp.DestinationIP = fabric.BroadcastMAC, broadcastIP
	case planned.IsCrossNetwork:
		udp.DestinationMAC = vrf.GatewayMAC
	case udp.DestinationMAC != vrf.GatewayMAC && workload.locations[planned.Destination] == sourceRack && !workload.isPaused[planned.Destination]:
		return
	}
	err := workload.sendTestPacket(now, udp, history.Packet{
		ID:      history.PacketID{Flow: uint32(planned.Flow), Index: planned.Sequence},
		IsProbe: planned.IsProbe, SourceRack: sourceRack, VNI: planned.VNI,
	})
	if err != nil && !errors.Is(err, rack.ErrNoLink) {
		workload.environment.Logger.Error("cannot send a planned packet", "at", planned.At, "vm", planned.Source, "error", err)
	}
}

// sendTestPacket sends and records udp in the tenant segment content.VNI, with content appended to its payload.
func (workload *Workload) sendTestPacket(now fabric.Instant, udp packet.UDP, content history.Packet) error {
	sourceVNI := content.VNI
	if content.Destination, content.IsRouted = udp.DestinationMAC, udp.DestinationMAC == vrf.GatewayMAC; content.IsRouted {
		key := workload.plan.GetKey(topology.FindVMByIP(udp.DestinationIP))
		if content.Destination = key.MAC; workload.plan.Topology.AreRouted(sourceVNI, key.VNI) {
			content.VNI = key.VNI
		}
	}
	workload.payload = content.AppendPayload(append(workload.payload[:0], udp.Payload...))
	udp.Payload = workload.payload
	workload.frame = packet.AppendUDP(workload.frame[:0], &udp)
	linkSwitch, err := workload.SendFrame(now, content.SourceRack, sourceVNI, workload.frame)
	workload.recorder.ObserveSent(now, workload.frame, linkSwitch)
	return err
}

func (workload *Workload) receiveFrame(now fabric.Instant, delivery rack.Delivery) {
	if len(workload.plan.ReusedIPs) > 0 {
		workload.recordIPOwner(now, delivery)
	}
	if !packet.IsUDP(delivery.Frame) {
		// An ICMP error of the gateway ends with the test packet that it quotes.
		return
	}
	workload.recorder.ObserveReceived(now, delivery.Frame, delivery.Rack, delivery.Switch, delivery.VNI, delivery.IsTaken)
	if content, isTestPacket := history.ParsePacket(delivery.Frame); isTestPacket && delivery.IsTaken && content.ID.Flow&pingFlow != 0 {
		workload.receivePing(now, delivery, content)
	}
}
