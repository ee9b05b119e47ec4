package operatorcmd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/cli/result"
	"bilvane.example/evpn/internal/ops/operator"
)

func newTraceCommand() *cobra.Command {
	var options queryOptions
	var flow operator.Flow
	var ingressName string
	command := options.withRouters(&cobra.Command{
		Use:   "trace SOURCE [DESTINATION]",
		Short: "Follow a unicast or a broadcast through the switches' live tables",
		Long: `Follow a UDP datagram between two VMs, given by MAC or IP address, through the forwarding code
and the live tables of each switch, and check the ports at both ends. An IP outside the subnet of SOURCE is routed. Without DESTINATION it is a broadcast.
The datagram is not sent. Each of the two guests gets an ARP or neighbor probe, and --size probes the underlay.
The IP addresses select among equal paths, so give those of the real flow, both of one IP version.

Exit codes: 0 if no copy is lost; 1 after a drop, or if SOURCE is unknown; 2 if no reflector answers.`,
		Example: "  evpn trace 10.0.0.1 10.0.0.8 --source-port 40000\n  evpn trace 10.0.0.1",
		Args:    cobra.RangeArgs(1, 2),
	}, func(command *cobra.Command, nodes *operator.Fabric, arguments []string) (err error) {
		if flow.Source = arguments[0]; len(arguments) > 1 {
			flow.Destination = arguments[1]
		}
		if command.Flags().Changed("size") && (flow.Size < 1 || flow.Size > math.MaxUint16) {
			return fmt.Errorf("--size is %d, expected 1 to %d", flow.Size, math.MaxUint16)
		}
		if ingressName != "" {
			if flow.Ingress, err = nodes.FindNode(ingressName); err != nil {
				return fmt.Errorf("--ingress: %w", err)
			}
		}
		trace, err := nodes.TraceFlow(command.Context(), flow)
		if err != nil {
			return err
		}
		err = result.Write(command, trace, func(output io.Writer) error { return writeTrace(output, nodes, trace) })
		if err == nil && !trace.IsComplete {
			return result.NewNegative(nil)
		}
		return err
	})
	options.register(command)
	addVNIFlag(command, &flow.VNI)
	command.Flags().Uint16Var(&flow.SourcePort, "source-port", 49152, "UDP source `port`, which selects among equal paths")
	command.Flags().Uint16Var(&flow.DestinationPort, "destination-port", 7, "UDP destination `port`")
	command.Flags().IntVar(&flow.Size, "size", 0, "test each link and tunnel with datagrams that carry an IP packet of this many `bytes`, such as the guest's MTU")
	command.Flags().StringVar(&ingressName, "ingress", "", "start at this `switch` instead of the one that the source rack selects")
	cobra.CheckErr(command.RegisterFlagCompletionFunc("ingress", options.completeNodes(api.RoleSwitch)))
	return command
}

func explainDrop(reason string) string {
	switch reason {
	case "unknown_address":
		return "the destination is not in the table, and unknown unicast is not flooded"
	case "split_horizon":
		return "the destination is in the source rack, which switches the frame itself"
	case "no_next_hop":
		return "no attachment of the destination rack is usable"
	case "already_redirected":
		return "the link is down, and a packet is redirected only once"
	case "no_table":
		return "the switch has not synchronized with a reflector yet"
	case "no_forwarder":
		return "a destination rack has no usable attachment"
	case "segment_denied":
		return "the tenant segment is not in the link's segments, or the third-party switch has no type 3 route in it"
	case "vxlan_disabled":
		return "the switch lacks the setting vxlan: true, which traffic with a third-party switch needs"
	case "no_route":
		return "the network has no route to the destination, or the source's tenant segment is not routed"
	case "wrong_network":
		return "the switch has the destination's tenant segment in another network than the ingress, or in none"
	case "unknown_source":
		return "the switch does not know the sender of the tunnel packet"
	}
	return "see the drop reasons in docs/operations.md"
}

var portFaultTexts = map[operator.PortFault]string{
	operator.PortAbsent:     "the rack has no VM with this MAC",
	operator.PortDown:       "its interface is down, or has no carrier",
	operator.PortFailed:     "its device is gone, as after the exit of its hypervisor",
	operator.PortInactive:   "it is prepared for a migration, and not activated",
	operator.PortSuperseded: "another rack has taken its address",
	operator.GuestSilent:    "its device is up, but the guest answers no probe: its link is down, it is paused, or it no longer has its IP",
}

var carrierTexts = map[api.Carrier]string{
	api.CarrierAbsent:    "its interface has no carrier: the hypervisor has exited, or the guest's end of a veth is down",
	api.CarrierHostDown:  "the host's interface is down",
	api.CarrierGuestDown: "the guest's link is down",
}

func describeSizeCheck(check operator.SizeCheck) string {
	switch {
	case check.Error != "":
		return fmt.Sprintf("ERROR in the size probe from %s to %s: %s", check.Switch, check.Peer, check.Error)
	case check.IsPassed:
		return fmt.Sprintf("the underlay carries %d bytes between %s and %s", check.UnderlaySize, check.Switch, check.Peer)
	case check.IsReachable:
		return fmt.Sprintf("DROP underlay_mtu between %s and %s: the underlay carries small datagrams, and drops large ones of %d bytes", check.Switch, check.Peer, check.UnderlaySize)
	}
	return fmt.Sprintf("DROP no_answer between %s and %s: no size probe has returned, not even a small one", check.Switch, check.Peer)
}

func describePort(port operator.TracedPort) string {
	if port.Fault == "" {
		return fmt.Sprintf("the port of %v in rack %d was not checked: %s", port.MAC, port.Rack, port.Error)
	}
	text := cmp.Or(carrierTexts[port.Carrier], portFaultTexts[port.Fault])
	if port.Fault == operator.GuestMACChanged {
		text = fmt.Sprintf("the guest has changed its MAC to %v, which the port drops as source_mac", port.ForeignMAC)
	}
	return fmt.Sprintf("DROP %s at %v in rack %d: %s", port.Fault, port.MAC, port.Rack, text)
}

// summarizeDrops continues the last line of a trace, which would otherwise read as a success.
func summarizeDrops(trace *operator.Trace) string {
	if slices.ContainsFunc(trace.SizeChecks, func(check operator.SizeCheck) bool { return !check.IsPassed }) {
		return ", but not with this size"
	}
	if slices.ContainsFunc(trace.Ports, func(port operator.TracedPort) bool { return port.Fault != "" }) {
		return ", but a port drops the frame"
	}
	return ""
}

func writeTrace(output io.Writer, nodes *operator.Fabric, trace *operator.Trace) error {
	lines := []string{fmt.Sprintf("%v in rack %d -> %v, VNI %d", trace.Source.MAC, trace.Source.Rack, trace.Destination, trace.Source.VNI)}
	if routing := trace.Routing; routing != nil {
		lines = append(lines, fmt.Sprintf("the ingress routes to %v in network %s", routing.DestinationIP, routing.Network))
		for _, route := range routing.Routes {
			lines = append(lines, fmt.Sprintf("route %v to %s", route.Prefix, describeRoute(&route)))
		}
	}
	if trace.IngressError != "" {
		lines = append(lines, "the rack's links are as a reflector has them: "+trace.IngressError)
	}
	addPortLines := func(isSource bool) {
		for _, port := range trace.Ports {
			if (port.MAC == trace.Source.MAC) == isSource {
				lines = append(lines, describePort(port))
			}
		}
	}
	addPortLines(true)
	switch {
	case trace.IsWithinRack:
		lines = append(lines, fmt.Sprintf("rack %d has both addresses, and switches the frame itself", trace.Source.Rack))
	case trace.IsFromThirdParty && len(trace.Hops) == 0:
		lines = append(lines, "the source is behind a third-party switch, which has no route into the fabric for this destination")
	case trace.IsFromThirdParty:
		lines = append(lines, "the source is behind a third-party switch, which sends VXLAN")
	case len(trace.Hops) == 0:
		lines = append(lines, fmt.Sprintf("DROP: rack %d has no link that is up", trace.Source.Rack))
	}
	for _, hop := range trace.Hops {
		addLine := func(format string, arguments ...any) {
			lines = append(lines, fmt.Sprintf("%d  %-12s ", hop.Depth, hop.Switch)+fmt.Sprintf(format, arguments...))
		}
		if len(hop.Delivered) > 0 {
			addLine("delivers into rack %s", joinValues(hop.Delivered))
		}
		for _, traced := range hop.Tunneled {
			if traced.IsVXLAN {
				addLine("sends VXLAN to third-party switch %v", traced.To)
			} else {
				addLine("tunnels to %s for rack %s", nodes.GetName(traced.To), joinValues(traced.Racks))
			}
		}
		for _, reason := range hop.Drops {
			addLine("DROP %s: %s", reason, explainDrop(reason))
		}
		if hop.IsHeld {
			addLine("HOLD: no path to the rack is known, so the packet waits while the switch searches for one")
		}
		if hop.Error != "" {
			addLine("ERROR %s", hop.Error)
		}
	}
	for _, check := range trace.SizeChecks {
		lines = append(lines, describeSizeCheck(check))
	}
	addPortLines(false)
	_, err := fmt.Fprintf(output, "%s\nracks reached: %d%s\n", strings.Join(lines, "\n"), trace.DeliveryCount, summarizeDrops(trace))
	return err
}

func newCaptureCommand() *cobra.Command {
	var options queryOptions
	var rack fabric.RackID
	var vni fabric.VNI
	var path string
	var maxFrames int
	var duration time.Duration
	command := options.withRouters(&cobra.Command{
		Use:   "capture SWITCH --rack ID --output FILE",
		Short: "Capture the frames of a switch's link to a rack as pcap",
		Long: `Capture the Ethernet frames of a switch's link to a rack, in both directions, as pcap.
It runs until --count, --duration or Ctrl-C. The summary goes to stderr if FILE is "-".`,
		Example:           "  evpn capture switch-0 --rack 3 --output link.pcap --duration 10s\n  evpn capture switch-0 --rack 3 --output - | tshark -r -",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: options.completeNodes(api.RoleSwitch),
	}, func(command *cobra.Command, nodes *operator.Fabric, arguments []string) error {
		target, err := nodes.FindNode(arguments[0])
		if err != nil {
			return err
		}
		if maxFrames < 0 || duration < 0 {
			return fmt.Errorf("--count (%d) and --duration (%v) must not be negative", maxFrames, duration)
		}
		ctx := command.Context()
		if duration > 0 {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, duration)
			defer cancel()
		}
		var file *os.File
		summary, err := nodes.CaptureLink(ctx, target, rack, vni, maxFrames, func() (output io.Writer, err error) {
			if path == "-" {
				output = command.OutOrStdout()
				command.SetOut(command.ErrOrStderr())
				return output, nil
			}
			file, err = os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
			return file, err
		})
		if file != nil {
			err = errors.Join(err, file.Close())
		}
		if err != nil {
			return err
		}
		return result.Write(command, summary, result.FormatLine("%d frames captured, %d missed", summary.FrameCount, summary.DropCount))
	})
	options.register(command)
	addVNIFlag(command, &vni)
	addRackFlag(command, &rack, "")
	command.Flags().StringVarP(&path, "output", "w", "", "pcap `FILE`, or - for stdout")
	command.Flags().IntVarP(&maxFrames, "count", "c", 0, "stop after `N` frames")
	command.Flags().DurationVar(&duration, "duration", 0, "stop after this long")
	requireFlags(command, "rack", "output")
	return command
}
