package workload

import (
	"errors"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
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
	for workload.hasNextPacket && workload.nextPacket.At <= elapsed {
		workload.sendPlannedPacket(now, &workload.nextPacket)
		workload.findNextPacket(elapsed)
	}
}

// sendPlannedPacket skips a unicast packet between two VMs of one rack, which never enters the fabric.
func (workload *Workload) sendPlannedPacket(now fabric.Instant, planned *plan.Packet) {
	sourceRack := workload.locations[planned.Source]
	if sourceRack == fabric.NoRack || !planned.IsBroadcast && workload.locations[planned.Destination] == sourceRack && !workload.isPaused[planned.Destination] {
		return
	}
	udp := addressUDP(planned.Source, planned.Destination, planned.SourcePort, discardPort)
	if planned.IsBroadcast {
		udp.DestinationMAC, udp.DestinationIP = fabric.BroadcastMAC, broadcastIP
	}
	err := workload.sendTestPacket(now, udp, history.Packet{
		ID:      history.PacketID{Flow: uint32(planned.Flow), Index: planned.Sequence},
		IsProbe: planned.IsProbe, SourceRack: sourceRack, VNI: planned.VNI,
	})
	if err != nil && !errors.Is(err, rack.ErrNoLink) {
		workload.environment.Logger.Error("cannot send a planned packet", "at", planned.At, "vm", planned.Source, "error", err)
	}
}

func addressUDP(source, destination topology.VMID, sourcePort, destinationPort uint16) packet.UDP {
	return packet.UDP{
		SourceMAC: source.MAC(), SourceIP: source.IP(), SourcePort: sourcePort,
		DestinationMAC: destination.MAC(), DestinationIP: destination.IP(), DestinationPort: destinationPort,
	}
}

// sendTestPacket sends and records udp, with content appended to its payload.
func (workload *Workload) sendTestPacket(now fabric.Instant, udp packet.UDP, content history.Packet) error {
	content.Destination = udp.DestinationMAC
	workload.payload = content.AppendPayload(append(workload.payload[:0], udp.Payload...))
	udp.Payload = workload.payload
	workload.frame = packet.AppendUDP(workload.frame[:0], &udp)
	linkSwitch, err := workload.SendFrame(now, content.SourceRack, content.VNI, workload.frame)
	workload.recorder.ObserveSent(now, workload.frame, linkSwitch)
	return err
}

func (workload *Workload) receiveFrame(now fabric.Instant, delivery rack.Delivery) {
	workload.recorder.ObserveReceived(now, delivery.Frame, delivery.Rack, delivery.Switch, delivery.VNI, delivery.IsTaken)
	if content, isTestPacket := history.ParsePacket(delivery.Frame); isTestPacket && delivery.IsTaken && content.ID.Flow&pingFlow != 0 {
		workload.receivePing(now, delivery, content)
	}
}
