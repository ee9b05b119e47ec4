package operatorcmd

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"go.yaml.in/yaml/v3"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
)

// field is one cell of a table, with the name of its column.
type field struct {
	name  string
	value any
}

// writeTable prints rows that all have the same columns.
func writeTable(output io.Writer, rows [][]field) error {
	// A tabwriter makes a system call for each cell.
	buffer := bufio.NewWriter(output)
	table := tabwriter.NewWriter(buffer, 0, 0, 2, ' ', 0)
	for index, row := range rows {
		var names, values []string
		for _, cell := range row {
			names, values = append(names, strings.ToUpper(cell.name)), append(values, formatValue(cell.value))
		}
		if index == 0 {
			fmt.Fprintln(table, strings.Join(names, "\t"))
		}
		fmt.Fprintln(table, strings.Join(values, "\t"))
	}
	return errors.Join(table.Flush(), buffer.Flush())
}

func formatValue(value any) string {
	switch value {
	case "", fabric.IPv4(0), fabric.RouterID(0), fabric.NoRack, fabric.VNI(0):
		return "-"
	default:
		return fmt.Sprint(value)
	}
}

// groupRows returns each distinct row once, so nodes that disagree stand out in a large fabric.
func groupRows[Row any](answers []nodeAnswer[[]Row], format func(Row) []field, hasNodeColumn bool) [][]field {
	var rows [][]field
	var nodeNames [][]string
	rowIndexes := map[string]int{}
	for _, answer := range answers {
		for _, item := range answer.Result {
			row, index := format(item), len(rows)
			if len(answers) > 1 {
				key := formatKey(row)
				if _, isSeen := rowIndexes[key]; !isSeen {
					rowIndexes[key] = index
				}
				index = rowIndexes[key]
			}
			if index == len(rows) {
				rows, nodeNames = append(rows, row), append(nodeNames, nil)
			}
			nodeNames[index] = append(nodeNames[index], answer.Node)
		}
	}
	if hasNodeColumn {
		for index, row := range rows {
			rows[index] = slices.Insert(row, 0, field{"node", abbreviateNames(nodeNames[index])})
		}
	}
	return rows
}

// formatKey replaces each value of row by its text, so that printing does not format it again.
func formatKey(row []field) string {
	texts := make([]string, len(row))
	for index := range row {
		texts[index] = formatValue(row[index].value)
		row[index].value = texts[index]
	}
	return strings.Join(texts, "\t")
}

func formatSeconds(seconds float64) string { return (time.Duration(seconds) * time.Second).String() }

func formatPeer(peer api.PeerInfo) []field {
	return []field{
		{"peer", peer.RouterID}, {"address", peer.Address}, {"role", peer.Role}, {"state", peer.State}, {"bfd", peer.BFD},
		{"active", peer.IsActive}, {"uptime", formatSeconds(peer.UptimeSeconds)},
		{"received", peer.MessagesReceived}, {"malformed", peer.Malformed}, {"backlog", peer.BacklogBytes}, {"lagging", peer.IsLagging},
	}
}

func formatLink(link api.Link) []field {
	return []field{{"rack", link.Rack}, {"switch", link.Switch}, {"state", link.State}, {"carrier", link.HasCarrier}, {"remote_bfd", link.RemoteBFDState}}
}

func formatMembers(members []api.MemberInfo) string {
	texts := make([]string, len(members))
	for index, member := range members {
		texts[index] = fmt.Sprintf("%v %s", member.Switch, member.State)
		if member.IsThirdParty {
			texts[index] += " (VXLAN)"
		}
		if !member.IsReachable {
			texts[index] += " (unreachable)"
		}
	}
	return strings.Join(texts, ", ")
}

func formatEthernetSegment(segment api.EthernetSegmentInfo) []field {
	var nextHops []string
	var latest fabric.Sequence
	for _, member := range segment.Members {
		latest = max(latest, member.Sequence)
		if member.IsNextHop {
			nextHops = append(nextHops, member.Switch.String())
		}
	}
	return []field{
		{"rack", segment.Rack}, {"esi", segment.ESI}, {"type", formatLocality(segment.IsLocal)}, {"vteps", formatMembers(segment.Members)},
		{"next_hops", strings.Join(nextHops, ", ")}, {"last_change", formatTime(fabric.Timestamp(latest))}, {"settings", segment.Settings},
	}
}

func formatAddress(info api.AddressInfo) []field {
	state := "live"
	if info.IsWithdrawn() {
		state = "withdrawn"
	}
	return []field{
		{"vni", info.VNI}, {"ip", info.IP}, {"state", state}, {"rack", info.Rack}, {"sequence", info.Sequence},
		{"df", info.DesignatedForwarder}, {"attachments", formatMembers(info.Members)},
	}
}

func writeStatusTable(output io.Writer, answers []nodeAnswer[api.Status], getName func(fabric.RouterID) string) error {
	rows := make([][]field, len(answers))
	for index, answer := range answers {
		status := answer.Result
		rows[index] = []field{
			{"node", answer.Node}, {"serving", status.IsServing}, {"settled", status.IsSettled},
			{"addresses", status.AddressCount}, {"uptime", formatSeconds(status.UptimeSeconds)}, {"pid", status.PID}, {"version", status.Version},
			{"reasons", status.Reasons.Summarize(getName)},
		}
	}
	return writeTable(output, rows)
}

// writeStatusDetail prints the JSON of status as block YAML, with its keys in their order.
func writeStatusDetail(output io.Writer, status api.Status) error {
	data, err := json.Marshal(status)
	if err != nil {
		return err
	}
	var document yaml.Node
	if err := yaml.Unmarshal(data, &document); err != nil {
		return err
	}
	clearStyle(&document)
	return yaml.NewEncoder(output).Encode(&document)
}

func clearStyle(tree *yaml.Node) {
	tree.Style = 0
	for _, child := range tree.Content {
		clearStyle(child)
	}
}

func joinValues[Value any](values []Value) string {
	return strings.ReplaceAll(strings.Trim(fmt.Sprint(values), "[]"), " ", ",")
}

func formatTime(at fabric.Timestamp) string {
	if at == 0 {
		return ""
	}
	return time.Unix(0, int64(at)).UTC().Format("2006-01-02T15:04:05.000Z")
}

func formatLocality(isLocal bool) string {
	if isLocal {
		return "local"
	}
	return "remote"
}

func formatBFDSession(session api.BFDSessionInfo) []field {
	return []field{
		{"peer", session.Peer}, {"peer_address", session.Address}, {"status", session.State}, {"attachment", session.Attachment}, {"drained", session.IsDrained},
	}
}

func formatElection(election api.Election) []field {
	texts := make([]string, len(election.Candidates))
	for index, candidate := range election.Candidates {
		texts[index] = fmt.Sprintf("%v %s %d", candidate.Switch, candidate.Rank, candidate.Weight)
	}
	return []field{{"vni", election.VNI}, {"df", election.Forwarder}, {"reason", election.Reason}, {"candidates", strings.Join(texts, ", ")}}
}
