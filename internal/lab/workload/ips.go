package workload

import (
	"errors"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/core/vrf"
	"bilvane.example/evpn/internal/lab/history"
	"bilvane.example/evpn/internal/lab/topology"
	"bilvane.example/evpn/internal/rack"
)

// sendIPQueries sends those of local VMs that are scheduled up to elapsed after the start of the load.
func (workload *Workload) sendIPQueries(now fabric.Instant, elapsed time.Duration) {
	for ; len(workload.queries) > 0 && workload.queries[0].At <= elapsed; workload.queries = workload.queries[1:] {
		query := &workload.queries[0]
		sourceRack, source, sourceIP := workload.locations[query.Source], workload.plan.GetKey(query.Source), workload.plan.GetIP(query.Source)
		if sourceRack == fabric.NoRack {
			continue
		}
		frame, flag := packet.AppendARPRequest(nil, source.MAC, sourceIP, query.IP), uint8(0)
		if query.IsRouted {
			udp := packet.UDP{SourceMAC: source.MAC, DestinationMAC: vrf.GatewayMAC, SourceIP: sourceIP, DestinationIP: query.IP, DestinationPort: discardPort}
			frame, flag = packet.AppendUDP(nil, &udp), history.FlagRouted
		}
		linkSwitch, err := workload.SendFrame(now, sourceRack, source.VNI, frame)
		if err != nil && !errors.Is(err, rack.ErrNoLink) {
			workload.environment.Logger.Error("cannot send a query for an IP", "at", query.At, "vm", query.Source, "error", err)
		}
		workload.recorder.Append(&history.Record{
			Time: now, Kind: history.KindIPQuery, Flag: flag, Rack: sourceRack, Node: linkSwitch, Packet: history.NewQueryID(query.IP, uint32(query.Source)),
		})
	}
}

// recordIPOwner follows a frame from a switch. It records the MAC that an answer, an announcement or a routed packet gives for a reused IP.
func (workload *Workload) recordIPOwner(now fabric.Instant, delivery rack.Delivery) {
	record := history.Record{Time: now, Kind: history.KindIPOwner, Rack: delivery.Rack, Node: delivery.Switch, Key: fabric.Key{VNI: delivery.VNI}}
	var ip, sourceIP fabric.IPv4
	if udp, isUDP := packet.DecodeUDP(delivery.Frame); isUDP {
		ip, sourceIP, record.Key.MAC, record.Flag = udp.DestinationIP, udp.SourceIP, udp.DestinationMAC, history.FlagRouted
	} else if arp, isARP := packet.DecodeARP(delivery.Frame); isARP {
		if ip, sourceIP, record.Key.MAC = arp.SenderIP, arp.TargetIP, arp.SenderMAC; arp.IsGratuitous() {
			record.Flag = history.FlagAnnouncement
		}
	}
	if workload.plan.IsReusedIP(ip) {
		record.Packet = history.NewQueryID(ip, uint32(topology.FindVMByIP(sourceIP)))
		workload.recorder.Append(&record)
	}
}
