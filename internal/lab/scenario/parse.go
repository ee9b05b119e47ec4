package scenario

import (
	"cmp"
	_ "embed"
	"fmt"
	"os"
	"strconv"
	"time"

	"go.yaml.in/yaml/v3"

	"bilvane.example/evpn/internal/config"
)

// BuiltIn is the file of the scenario that runs when none is given.
//
//go:embed builtin.yaml
var BuiltIn []byte

// NewBuiltIn returns the small scenario in BuiltIn.
func NewBuiltIn() *Scenario {
	scenario, err := Parse("builtin.yaml", BuiltIn)
	if err != nil {
		panic(err)
	}
	return scenario
}

// LoadFile reads the file at path and calls Parse.
func LoadFile(path string) (*Scenario, error) {
	data, err := config.ReadInputFile(path)
	if err != nil {
		return nil, err
	}
	return Parse(path, data)
}

// Parse decodes a scenario, applies its defaults and validates it. An error names file, the line
// and the key.
func Parse(file string, data []byte) (*Scenario, error) {
	scenario := &Scenario{}
	document, err := config.Decode(file, data, scenario)
	if err != nil {
		return nil, err
	}
	if document.IsEmpty() {
		return nil, document.Errorf("", "the file is empty: expected a scenario, or {} for the defaults")
	}
	scenario.applyDefaults(document.HasKey)
	check := validator{scenario: scenario, newError: document.Errorf, hasKey: document.HasKey}
	if err := check.checkScenario(); err != nil {
		return nil, err
	}
	return scenario, nil
}

// ParseFault decodes and validates one entry of a fault list, for the fabric of scenario.
func (scenario *Scenario) ParseFault(file string, data []byte) (Fault, error) {
	var fault Fault
	document, err := config.Decode(file, data, &fault)
	if err != nil {
		return fault, err
	}
	fault.applyDefaults()
	unlimited := &Scenario{Topology: scenario.Topology, Load: Load{Duration: maxDuration}}
	check := validator{scenario: unlimited, newError: document.Errorf, hasKey: document.HasKey}
	check.checkFault("", &fault)
	return fault, check.err
}

// Marshal returns a file from which Parse recovers scenario.
func (scenario *Scenario) Marshal() ([]byte, error) { return yaml.Marshal(scenario) }

// WriteFile saves scenario at path.
func (scenario *Scenario) WriteFile(path string) error {
	data, err := scenario.Marshal()
	if err != nil {
		return err
	}
	return os.WriteFile(path, data, 0o644)
}

// ApplyDefaults fills in the zero fields of a scenario that was built in code.
func (scenario *Scenario) ApplyDefaults() { scenario.applyDefaults(hasNoKey) }

// Validate returns the first impossible value of a scenario whose defaults are applied.
func (scenario *Scenario) Validate() error {
	check := validator{scenario: scenario, hasKey: hasNoKey, newError: func(path, format string, arguments ...any) error {
		return fmt.Errorf("%s: %w", path, fmt.Errorf(format, arguments...))
	}}
	return check.checkScenario()
}

func hasNoKey(string) bool { return false }

// applyDefaults leaves an explicit zero in place, so that validation rejects it. Each default size
// depends on the sizes that are given, so that any subset of them is a valid fabric.
func (scenario *Scenario) applyDefaults(hasKey func(path string) bool) {
	size := &scenario.Topology
	setCount := func(key string, field *int, value int) {
		if *field == 0 && !hasKey("topology."+key) {
			*field = max(1, value)
		}
	}
	setDuration := func(path string, field *time.Duration, value time.Duration) {
		if *field == 0 && !hasKey(path) {
			*field = value
		}
	}
	linkCount := 2
	if len(size.LinksPerRack) > 0 {
		linkCount = max(1, size.LinksPerRack[0])
	}
	setCount("sites", &size.Sites, min(2, cmp.Or(size.Switches, 2*linkCount)/linkCount))
	setCount("reflectors_per_site", &size.ReflectorsPerSite, 2)
	setCount("switches", &size.Switches, max(4, linkCount)*size.Sites)
	setCount("racks", &size.Racks, max(2*size.Switches, size.LargeRacks.Count+1))
	setCount("segments", &size.Segments, min(3*size.Racks, cmp.Or(size.VMs, 60*size.Racks)/20))
	setCount("vms", &size.VMs, max(60*size.Racks, 2*size.Segments)+size.LargeRacks.Count*size.LargeRacks.VMs)
	if size.LinksPerRack == nil {
		size.LinksPerRack = []int{max(1, min(2, size.Switches/max(1, size.Sites))), 4}
	}
	size.Import = cmp.Or(size.Import, config.ImportLocal)
	setDuration("topology.address_timeout", &size.AddressTimeout, config.DefaultAddressTimeout)
	setDuration("topology.tombstone_retention", &size.TombstoneRetention, config.DefaultTombstoneRetention)
	setDuration("topology.segment_hold_down", &size.SegmentHoldDown, config.DefaultSegmentHoldDown)
	setDuration("topology.recovery_timeout", &size.RecoveryTimeout, config.DefaultRecoveryTimeout)

	duration := 10 * time.Second
	for index := range scenario.Faults {
		fault := &scenario.Faults[index]
		fault.applyDefaults()
		duration = max(duration, fault.At+time.Duration(max(0, fault.Repeat-1))*fault.Every+fault.For+2*time.Second)
	}
	setDuration("load.duration", &scenario.Load.Duration, duration)
}

func (fault *Fault) applyDefaults() {
	if rule, isKnown := actionRules[fault.Action]; isKnown {
		fault.Target.Role = cmp.Or(fault.Target.Role, rule.roles[0])
	}
	if fault.From != nil {
		fault.From.Role = cmp.Or(fault.From.Role, RoleAny)
	}
	switch fault.Action {
	case ActionLinkBlackhole:
		fault.Direction = cmp.Or(fault.Direction, DirectionBoth)
	case ActionKill:
		fault.Disk = cmp.Or(fault.Disk, DiskKeep)
	case ActionPartition:
		fault.Plane = cmp.Or(fault.Plane, PlaneAll)
	default:
	}
}

// UnmarshalYAML implements yaml.Unmarshaler.
func (indexes *Indexes) UnmarshalYAML(node *yaml.Node) error {
	elements := node.Content
	if node.Kind != yaml.SequenceNode {
		elements = []*yaml.Node{node}
	}
	*indexes = make(Indexes, len(elements))
	for position, element := range elements {
		digits, base := config.NormalizeInteger(element.Value)
		index, err := strconv.ParseInt(digits, base, 32)
		if (*indexes)[position] = int(index); err != nil {
			return fmt.Errorf("invalid value %q: expected an integer or a list of integers", element.Value)
		}
	}
	return nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (action *Action) UnmarshalText(text []byte) (err error) {
	*action, err = config.ParseEnum(string(text), ActionLinkDown, ActionLinkBlackhole, ActionKill, ActionPause,
		ActionPartition, ActionImpair, ActionClockSkew, ActionDrain, ActionEvacuate, ActionBurst, ActionSlowDisk, ActionFullDisk, ActionPoison)
	return err
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (role *Role) UnmarshalText(text []byte) (err error) {
	*role, err = config.ParseEnum(string(text), RoleSwitch, RoleReflector, RoleRack, RoleLink, RoleAny)
	return err
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (direction *Direction) UnmarshalText(text []byte) (err error) {
	*direction, err = config.ParseEnum(string(text), DirectionBoth, DirectionToRack, DirectionToSwitch)
	return err
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (disk *Disk) UnmarshalText(text []byte) (err error) {
	*disk, err = config.ParseEnum(string(text), DiskKeep, DiskOld, DiskEmpty, DiskCorrupt)
	return err
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (plane *Plane) UnmarshalText(text []byte) (err error) {
	*plane, err = config.ParseEnum(string(text), PlaneAll, PlaneControl, PlaneData)
	return err
}
