package labcmd

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"bilvane.example/evpn/internal/cli/result"

	"github.com/spf13/cobra"

	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/lab/control"
	"bilvane.example/evpn/internal/lab/scenario"
)

// labAction runs a command on the running lab, and returns its result as a value and as text.
type labAction func(command *cobra.Command, lab *control.Directory, arguments []string) (outcome any, text string, err error)

// withLabAction completes command with action. An error that comes with a
// result is returned after the result is printed.
func withLabAction(command *cobra.Command, action labAction) *cobra.Command {
	command.RunE = func(command *cobra.Command, arguments []string) error {
		lab, err := control.OpenCurrent()
		if err != nil {
			return err
		}
		outcome, text, err := action(command, lab, arguments)
		if outcome == nil {
			return err
		}
		return errors.Join(result.Write(command, outcome, result.FormatLine("%s", text)), err)
	}
	return command
}

// faultFlag is a flag of 'evpn lab fault'. The scenario parser checks its value, under key.
type faultFlag struct{ key, usage string }

func (flag faultFlag) getName() string {
	return strings.ReplaceAll(flag.key[strings.LastIndex(flag.key, ".")+1:], "_", "-")
}

var faultFlags = []faultFlag{
	{"target.role", "`ROLE` of the target: switch, reflector, rack, link or any (the default depends on ACTION)"},
	{"target.region", "only targets in region `N`"},
	{"target.site", "only targets in site `N`"},
	{"target.rack", "only targets of rack `N`"},
	{"target.index", "only the targets with these `INDEXES`, such as 3 or 0,2"},
	{"target.df", "only the designated forwarder of the rack's largest tenant segment, or its link"},
	{"target.count", "draw `N` of the matches instead of taking all"},
	{"for", "undo the fault after `DURATION`"},
	{"direction", "link_blackhole: `DIRECTION` is both, to_rack or to_switch"},
	{"disk", "kill: `STATE` is keep, old, empty or corrupt"},
	{"from", "partition: the other side as a `TARGET`, such as 'role: reflector, site: 1'"},
	{"plane", "partition: `PLANE` is all, control or data"},
	{"one_way", "partition: lose only what the target sends"},
	{"delay", "impair, slow_disk: added `DURATION`"},
	{"jitter", "impair: random extra delay of up to `DURATION`"},
	{"loss", "impair: `SHARE` of packets lost, 0 to 1"},
	{"reorder", "impair: `SHARE` of packets reordered, 0 to 1"},
	{"offset", "clock_skew: `DURATION`, which may be negative"},
	{"moves_per_second", "evacuate: `RATE` (default: all at once)"},
}

// parseFaultFlags translates the command line to an entry of a scenario's fault list.
func parseFaultFlags(command *cobra.Command, source *scenario.Scenario, action string) (scenario.Fault, error) {
	entries, targetEntries := []string{"action: " + strconv.Quote(action)}, []string(nil)
	for _, flag := range faultFlags {
		given := command.Flags().Lookup(flag.getName())
		if !given.Changed {
			continue
		}
		value := strconv.Quote(given.Value.String())
		switch bare := strings.Trim(given.Value.String(), "[]{} "); flag.key {
		case "target.index":
			value = "[" + bare + "]"
		case "from":
			value = "{" + bare + "}"
		}
		if key, isTargetKey := strings.CutPrefix(flag.key, "target."); isTargetKey {
			targetEntries = append(targetEntries, key+": "+value)
		} else {
			entries = append(entries, key+": "+value)
		}
	}
	if len(targetEntries) == 0 {
		return scenario.Fault{}, errors.New("no target: expected at least one of --role, --region, --site, --rack, --index, --df and --count")
	}
	entries = append(entries, "target: {"+strings.Join(targetEntries, ", ")+"}")
	fault, err := source.ParseFault("command line", []byte(strings.Join(entries, "\n")))
	if invalid, isKeyError := errors.AsType[*config.Error](err); isKeyError && invalid.Path != "" {
		err = fmt.Errorf("%s: %w", strings.TrimPrefix(invalid.Path, "target."), invalid.Err)
	}
	return fault, err
}

func describeFaults(verb string, faults []control.ActiveFault, err error) (any, string, error) {
	if err != nil {
		return nil, "", err
	}
	if len(faults) == 0 {
		return []control.ActiveFault{}, "No fault is active.", nil
	}
	var lines []string
	for _, fault := range faults {
		lines = append(lines, fmt.Sprintf("fault %d %s: %s", fault.ID, verb, fault.Description))
	}
	return faults, strings.Join(lines, "\n"), nil
}

func newFaultCommand() *cobra.Command {
	command := withLabAction(&cobra.Command{
		Use:   "fault ACTION",
		Short: "Inject a fault into the running lab",
		Long: `Inject a fault into the running lab. The flags are the keys of a scenario's fault.

ACTION is link_down, link_blackhole, kill, pause, partition, impair, clock_skew, drain, evacuate,
slow_disk, full_disk or poison.`,
		Example: `  evpn lab fault link_down --rack 0 --df --for 5s
  evpn lab fault kill --role reflector --index 1 --disk empty
  evpn lab fault partition --site 0 --plane control
  evpn lab fault undo`,
		ValidArgs: []string{"link_down", "link_blackhole", "kill", "pause", "partition", "impair", "clock_skew", "drain", "evacuate", "slow_disk", "full_disk", "poison"},
		Args:      cobra.ExactArgs(1),
	}, func(command *cobra.Command, lab *control.Directory, arguments []string) (any, string, error) {
		fault, err := parseFaultFlags(command, lab.Topology.Scenario, arguments[0])
		if err != nil {
			return nil, "", err
		}
		faults, err := lab.InjectFault(command.Context(), fault)
		return describeFaults("injected", faults, err)
	})
	for _, flag := range faultFlags {
		if name := flag.getName(); name == "df" || name == "one-way" {
			command.Flags().Bool(name, false, flag.usage)
		} else {
			command.Flags().String(name, "", flag.usage)
		}
	}
	command.AddCommand(
		withLabAction(&cobra.Command{Use: "list", Short: "List the active faults", Example: "  evpn lab fault list", Args: cobra.NoArgs}, listLabFaults),
		withLabAction(&cobra.Command{Use: "undo [ID]", Short: "Undo one fault, or all of them", Example: "  evpn lab fault undo 1", Args: cobra.MaximumNArgs(1)}, undoLabFaults),
	)
	return command
}

func listLabFaults(command *cobra.Command, lab *control.Directory, _ []string) (any, string, error) {
	faults, err := lab.ListFaults(command.Context())
	return describeFaults("active", faults, err)
}

func undoLabFaults(command *cobra.Command, lab *control.Directory, arguments []string) (any, string, error) {
	id := control.AllFaults
	if len(arguments) > 0 {
		var err error
		if id, err = strconv.Atoi(arguments[0]); err != nil || id <= 0 {
			return nil, "", fmt.Errorf("invalid fault ID %q: expected a number from 'evpn lab fault list'", arguments[0])
		}
	}
	faults, err := lab.UndoFaults(command.Context(), id)
	return describeFaults("undone", faults, err)
}

func newMoveCommand() *cobra.Command {
	return withLabAction(&cobra.Command{
		Use:     "move VM RACK",
		Short:   "Migrate a VM of the running lab",
		Long:    "Migrate a VM of the running lab. VM is a number, a MAC address or an IPv4 address. VMs and racks count from 0.",
		Example: "  evpn lab move 0 3\n  evpn lab move 10.0.0.1 5",
		Args:    cobra.ExactArgs(2),
	}, func(command *cobra.Command, lab *control.Directory, arguments []string) (any, string, error) {
		vm, err := lab.Topology.ParseVM(arguments[0])
		if err != nil {
			return nil, "", err
		}
		rack, err := strconv.Atoi(strings.TrimPrefix(arguments[1], "rack-"))
		if err != nil {
			return nil, "", fmt.Errorf("invalid rack %q: expected 0 to %d", arguments[1], len(lab.Topology.Racks)-1)
		}
		move, err := lab.MoveVM(command.Context(), vm, rack)
		if err != nil {
			return nil, "", err
		}
		return move, fmt.Sprintf("VM %d (%v, VNI %d) moved from rack-%d to rack-%d (rack ID %d)", vm, vm.MAC(), move.VNI, move.From, move.To, move.To+1), nil
	})
}

func newPingCommand() *cobra.Command {
	var ping control.PingRequest
	command := withLabAction(&cobra.Command{
		Use:   "ping SOURCE [DESTINATION]",
		Short: "Send an echo request between two VMs of the running lab, and show its path",
		Long: `Send an echo request between two VMs of the running lab, and show its path.
A VM is a number from 0, a MAC address or an IPv4 address. DESTINATION defaults to a VM of the same
tenant segment in another rack. The exit code is 1 if no reply arrives.`,
		Example: "  evpn lab ping 0\n  evpn lab ping 10.0.0.1 10.0.0.7",
		Args:    cobra.RangeArgs(1, 2),
	}, func(command *cobra.Command, lab *control.Directory, arguments []string) (any, string, error) {
		if ping.Timeout <= 0 || ping.Timeout > time.Minute {
			return nil, "", fmt.Errorf("--timeout: %v is out of range: expected a positive duration of at most 1m", ping.Timeout)
		}
		var err error
		if ping.Source, err = lab.Topology.ParseVM(arguments[0]); err != nil {
			return nil, "", err
		}
		if len(arguments) > 1 {
			destination, err := lab.Topology.ParseVM(arguments[1])
			if err != nil {
				return nil, "", err
			}
			ping.Destination = &destination
		}
		outcome, err := lab.PingVM(command.Context(), ping)
		if err != nil {
			return nil, "", err
		}
		text := fmt.Sprintf("VM %d (VNI %d, rack-%d) -> VM %d (VNI %d, rack-%d): ", outcome.Source, outcome.SourceVNI, outcome.SourceRack,
			outcome.Destination, outcome.DestinationVNI, outcome.DestinationRack)
		if !outcome.IsAnswered {
			return outcome, text + fmt.Sprintf("no reply within %v", ping.Timeout), result.NewNegative(nil)
		}
		return outcome, text + fmt.Sprintf("reply in %.2f ms, out through %v, back through %v", outcome.RoundTripMillis, outcome.Path, outcome.ReturnPath), nil
	})
	command.Flags().DurationVar(&ping.Timeout, "timeout", time.Second, "how long to wait for the reply")
	return command
}
