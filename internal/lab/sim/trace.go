package sim

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"log/slog"
	"reflect"
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/lab/history"
	"bilvane.example/evpn/internal/lab/plan"
	"bilvane.example/evpn/internal/lab/topology"
)

// formatTime returns the seconds since loadStart, or since the start of the run while that is 0.
func formatTime(now, loadStart fabric.Instant) string {
	return fmt.Sprintf("%.6f", now.Sub(cmp.Or(loadStart, startInstant)).Seconds())
}

// newLogger returns a logger that stamps each entry with the simulated time.
func (s *simulation) newLogger(output io.Writer) *slog.Logger {
	if output == nil {
		return slog.New(slog.DiscardHandler)
	}
	replaceTime := func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key != slog.TimeKey {
			return attribute
		}
		key := "load_s"
		if s.record.LoadStart == 0 {
			key = "startup_s"
		}
		return slog.String(key, formatTime(s.now, s.record.LoadStart))
	}
	return slog.New(slog.NewTextHandler(output, &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: replaceTime}))
}

// describeFault returns the log attributes of fault that are set.
func (s *simulation) describeFault(fault *plan.Fault) []any {
	attributes := []any{"id", fault.ID, "action", fault.Action, "until", fault.End}
	addAttribute := func(key string, value any) {
		if !reflect.ValueOf(value).IsZero() {
			attributes = append(attributes, key, value)
		}
	}
	listNames := func(ids []topology.NodeID) (names []string) {
		for _, id := range ids {
			names = append(names, s.layout.Nodes[id].Name)
		}
		return names
	}
	var links []string
	for _, link := range fault.Links {
		links = append(links, fmt.Sprintf("%d/%s", link.Rack, s.layout.Nodes[link.Switch].Name))
	}
	addAttribute("nodes", listNames(fault.Nodes))
	addAttribute("from", listNames(fault.FromNodes))
	addAttribute("links", links)
	addAttribute("rack_ids", fault.Racks)
	addAttribute("mode", cmp.Or(string(fault.Plane), string(fault.Direction), string(fault.Disk)))
	addAttribute("one_way", fault.IsOneWay)
	addAttribute("delay", fault.Delay)
	addAttribute("jitter", fault.Jitter)
	addAttribute("loss", fault.Loss)
	addAttribute("reorder", fault.Reorder)
	addAttribute("offset", fault.Offset)
	return attributes
}

// WriteTrace prints the history of all nodes in the order of time, one record per line.
func (result *Result) WriteTrace(output io.Writer) error {
	type entry struct {
		history.Record
		nodeName string
	}
	var entries []entry
	for index := range result.logs {
		err := result.logs[index].Visit(func(record *history.Record) { entries = append(entries, entry{*record, result.logNames[index]}) })
		if err != nil {
			return err
		}
	}
	slices.SortStableFunc(entries, func(first, second entry) int { return cmp.Compare(first.Time, second.Time) })
	buffered := bufio.NewWriter(output)
	for index := range entries {
		next := &entries[index]
		fmt.Fprintln(buffered, formatTime(next.Time, result.loadStart), next.nodeName, formatRecord(&next.Record))
	}
	return buffered.Flush()
}

var kindNames = map[history.Kind]string{
	history.KindAddress: "address", history.KindSegment: "segment", history.KindConfirmation: "confirmation",
	history.KindAdvertisement: "advertisement", history.KindAcknowledgement: "acknowledgement", history.KindServing: "serving",
	history.KindNextHop: "next_hop", history.KindDetection: "detection", history.KindSegmentDigest: "segment_digest",
	history.KindCheckpoint: "checkpoint", history.KindUnicast: "unicast", history.KindDrop: "drop", history.KindLoop: "loop",
	history.KindSent: "sent", history.KindReceived: "received", history.KindAcceptance: "acceptance", history.KindLoad: "load",
	history.KindExpiry: "expiry", history.KindIPQuery: "ip_query", history.KindIPOwner: "ip_owner", history.KindSteering: "steering",
}

// formatRecord omits the fields that are zero, except for the flag.
func formatRecord(record *history.Record) string {
	line := []byte(kindNames[record.Kind])
	appendField := func(isSet bool, name string, value any) {
		if isSet {
			line = fmt.Appendf(line, " %s=%v", name, value)
		}
	}
	appendField(record.Key.VNI != 0, "vni", record.Key.VNI)
	appendField(record.Key.MAC != 0, "mac", record.Key.MAC)
	appendField(record.Rack != fabric.NoRack, "rack_id", uint32(record.Rack))
	appendField(record.Node != 0, "router_id", record.Node)
	appendField(record.RouteID != 0, "route_id", record.RouteID)
	appendField(record.Kind >= history.KindUnicast, "packet", fmt.Sprintf("%d/%d", record.Packet.Flow, record.Packet.Index))
	appendField(record.Digest.Count != 0, "digest", record.Digest)
	appendField(record.Kind == history.KindDrop, "reason", node.DropReason(record.Flag))
	appendField(record.Kind != history.KindDrop, "flag", record.Flag)
	return string(line)
}
