package check

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/lab/history"
	"bilvane.example/evpn/internal/lab/report"
)

const (
	// A timeline shows at most this many lines of each source before and after its finding.
	linesBefore, linesAfter = 8, 3
	// nearbyWindow limits the faults and detections in a timeline.
	nearbyWindow = 3 * time.Second
)

type timelineLine struct {
	at   fabric.Instant
	text string
}

// timelineSource collects the lines of one source, such as a router's table.
type timelineSource []timelineLine

func (source *timelineSource) addLine(at fabric.Instant, format string, arguments ...any) {
	*source = append(*source, timelineLine{at, fmt.Sprintf(format, arguments...)})
}

// selectAround returns the lines nearest to at.
func (source timelineSource) selectAround(at fabric.Instant) timelineSource {
	source.sortByTime()
	count, _ := slices.BinarySearchFunc(source, at+1, func(line timelineLine, limit fabric.Instant) int { return cmp.Compare(line.at, limit) })
	return source[max(0, count-linesBefore):min(len(source), count+linesAfter)]
}

func (source timelineSource) sortByTime() {
	slices.SortStableFunc(source, func(a, b timelineLine) int { return cmp.Compare(a.at, b.at) })
}

func (c *checker) buildExample(subject finding) report.Example {
	summary := subject.summary
	sources := []timelineSource{c.listFaultLines(subject), c.listDetectionLines(subject)}
	if subject.router != nil {
		summary = subject.router.Name + " " + summary
		sources = append(sources, c.listRouterLines(subject)...)
	}
	if subject.vm != noVM {
		source := c.oracle.VMs[subject.vm]
		summary = fmt.Sprintf("%s (managed: %t): %s", formatKey(source.Key), source.IsManaged, summary)
		sources = append(sources, c.listAddressLines(subject)...)
	}
	if subject.gap != nil {
		sources = append(sources, c.listGapLines(subject.gap))
	}
	var lines timelineSource
	for _, source := range sources {
		lines = append(lines, source.selectAround(subject.at)...)
	}
	lines.sortByTime()
	example := report.Example{Seconds: c.convertToSeconds(subject.at), Summary: summary}
	for _, line := range lines {
		example.Timeline = append(example.Timeline, fmt.Sprintf("%9s %s", c.formatTime(line.at), line.text))
	}
	return example
}

func (c *checker) listFaultLines(subject finding) (lines timelineSource) {
	for _, current := range c.faults {
		if !current.getGapWindow().extend(nearbyWindow).contains(subject.at) {
			continue
		}
		details := strings.Join(slices.DeleteFunc([]string{current.Plane, current.Direction, current.Disk}, func(text string) bool { return text == "" }), " ")
		if current.Action == history.ActionImpair {
			details = fmt.Sprintf("delay %v, jitter %v, loss %g", current.Delay, current.Jitter, current.Loss)
		}
		if current.Action == history.ActionPartition {
			details += fmt.Sprintf(", one way: %t, from %s", current.IsOneWay, cmp.Or(joinTargets(c.formatRouters(current.From)), "all others"))
		}
		lines.addLine(current.StartedAt, "fault %d: %s %s (%s)", current.index+1, current.Action, joinTargets(c.formatTargets(current)), details)
		if current.UndoneAt != 0 {
			lines.addLine(current.UndoneAt, "fault %d undone", current.index+1)
		}
	}
	return lines
}

// listDetectionLines lists the first detection of each kind about the subject's router and links.
func (c *checker) listDetectionLines(subject finding) (lines timelineSource) {
	type detectionKey struct {
		kind uint8
		peer fabric.RouterID
	}
	first := map[detectionKey]timelineLine{}
	for _, process := range c.processes {
		isObserver := subject.router != nil && process.log.Role != history.RoleRack && process.log.Node == subject.router.ID
		for index := range process.detections {
			record := &process.detections[index]
			if record.Time > subject.at || subject.at.Sub(record.Time) > nearbyWindow || !isObserver && !slices.ContainsFunc(subject.links, func(l *link) bool {
				return l.owner.ID == record.Node && (record.Rack == fabric.NoRack || record.Rack == l.rack)
			}) {
				continue
			}
			key := detectionKey{record.Flag, record.Node}
			if known := first[key]; known.at == 0 || record.Time < known.at || record.Time == known.at && c.formatDetection(process, record) < known.text {
				first[key] = timelineLine{record.Time, c.formatDetection(process, record)}
			}
		}
	}
	for _, line := range first {
		lines = append(lines, line)
	}
	slices.SortFunc(lines, func(a, b timelineLine) int { return cmp.Compare(a.text, b.text) })
	return lines
}

// listRouterLines lists the changes of the subject's router that concern its address or links.
func (c *checker) listRouterLines(subject finding) []timelineSource {
	var states, changes timelineSource
	var key fabric.Key
	if subject.vm != noVM {
		key = c.oracle.VMs[subject.vm].Key
	}
	name := subject.router.Name
	for _, process := range subject.router.incarnations {
		_ = process.log.Visit(func(record *history.Record) { // scanLogs has validated the log.
			switch {
			case record.Kind == history.KindServing && record.Time >= c.run.LoadStart:
				states.addLine(record.Time, "%s serving: %t", name, record.Flag != 0)
			case record.Kind == history.KindSegment && record.Key.VNI == key.VNI:
				states.addLine(record.Time, "%s tenant segment %s", name, [...]string{"left", "joining", "complete", "filling", "on demand"}[min(record.Flag, uint8(node.SegmentOnDemand))])
			case record.Kind == history.KindAddress && record.Key == key:
				changes.addLine(record.Time, "%s table: %s", name, formatRack(record.Rack))
			case record.Kind == history.KindNextHop && slices.Contains(subject.links, c.findLink(record.Rack, record.Node)):
				changes.addLine(record.Time, "%s next hop %s of rack %d used: %t", name, c.formatRouter(record.Node), record.Rack, record.Flag != 0)
			}
		})
	}
	return []timelineSource{states, changes}
}

// listAddressLines lists a VM's true locations, and the routes that its racks' switches and the
// reflectors recorded for it near the finding.
func (c *checker) listAddressLines(subject finding) []timelineSource {
	var locationEpochs, routes, acceptances, acknowledgements timelineSource
	vm := &c.vms[subject.vm]
	current := vm.findLocationEpoch(subject.at)
	origins := slices.Clone(c.reflectors)
	for _, entry := range vm.locationEpochs[max(0, current-linesBefore):min(len(vm.locationEpochs), current+linesAfter+1)] {
		locationEpochs.addLine(entry.start, "VM is in %s", formatRack(entry.rack))
		for _, l := range c.racks[entry.rack].links {
			if !slices.Contains(origins, l.owner) {
				origins = append(origins, l.owner)
			}
		}
	}
	for _, origin := range origins {
		for _, process := range origin.incarnations {
			for index := range process.routes {
				switch record := &process.routes[index]; {
				case record.vm != subject.vm:
				case record.Kind == history.KindAcknowledgement:
					acknowledgements.addLine(record.Time, "%s acknowledged %s", origin.Name, formatRack(record.Rack))
				case record.Kind == history.KindConfirmation:
					routes.addLine(record.Time, "%s confirmed %s", origin.Name, formatRack(record.Rack))
				default:
					routes.addLine(record.Time, "%s %s %s", origin.Name, [...]string{"advertised", "withdrew"}[min(record.Flag, 1)], formatRack(record.Rack))
				}
			}
		}
	}
	for _, reflector := range c.reflectors {
		for _, accepted := range reflector.getTable(subject.vm).acceptances[subject.vm] {
			if !accepted.sender.isReflector || reflector == subject.router {
				kind := [...]string{"location", "withdrawal"}[accepted.flag&history.FlagWithdrawal]
				acceptances.addLine(accepted.at, "%s accepted the %s of %s from %s", reflector.Name, kind, formatRack(accepted.rack), accepted.sender.Name)
			}
		}
	}
	return []timelineSource{locationEpochs, routes, acceptances, acknowledgements}
}

// listGapLines lists the links that a flow used during a gap.
func (c *checker) listGapLines(current *gap) (lines timelineSource) {
	ingress := ^fabric.RouterID(0)
	for _, sent := range c.packets[current.flow.firstIndex : current.flow.lastIndex+1] {
		if current.contains(sent.sentAt) && sent.ingress != ingress {
			ingress = sent.ingress
			lines.addLine(sent.sentAt, "rack %d sends the flow to %s", sent.source, c.formatRouter(ingress))
		}
	}
	target := &c.racks[current.destination]
	for _, arrival := range target.findReceipts(current.flow.firstIndex, current.flow.lastIndex) {
		if arrival.at == current.start || arrival.at == current.end {
			lines.addLine(arrival.at, "rack %d received packet %d from %s", current.destination, c.packets[arrival.packet].id.Index, target.formatReceiptLink(arrival))
			if len(lines) >= linesBefore {
				break
			}
		}
	}
	return lines
}
