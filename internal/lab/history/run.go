package history

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"bilvane.example/evpn/api/fabric"
)

// RunFileName is the file of a Run in a history directory.
const RunFileName = "run.json"

// Run is the lab's own record. All instants are on the clock of the logs.
type Run struct {
	// StartedAt is when the first process was started.
	StartedAt fabric.Instant `json:"started_at"`
	// ConvergedAt is when every switch held its table. The initial checkpoints follow it and
	// precede LoadStart.
	ConvergedAt fabric.Instant `json:"converged_at"`
	LoadStart   fabric.Instant `json:"load_start"`
	LoadEnd     fabric.Instant `json:"load_end"`
	// SettledAt is 5 s after the load has ended and the last fault was undone. The final
	// checkpoints follow it. Broadcasts sent from then on verify the election.
	SettledAt fabric.Instant `json:"settled_at"`
	Processes ProcessCounts  `json:"processes"`
	// IsSimulated means that no process has waited for a real core.
	IsSimulated bool `json:"is_simulated,omitempty"`
	// Faults has one entry per injection, so a repeated fault has several and a skipped one none.
	Faults []Fault `json:"faults"`
	// Starvation lists the periods in which the simulator withheld CPU time from the processes.
	Starvation []Period `json:"starvation,omitempty"`
	// SwitchRSS and ReflectorRSS hold the peak resident set size of each node, in MiB.
	SwitchRSS    []float64 `json:"switch_rss_mb"`
	ReflectorRSS []float64 `json:"reflector_rss_mb"`
	// CPUCores is the mean number of cores that all processes used during the load.
	CPUCores  float64          `json:"cpu_cores"`
	Resources []ResourceSample `json:"resources,omitempty"`
	Phases    []Phase          `json:"phases,omitempty"`
	// Checksums is nil except in a saved history.
	Checksums Checksums `json:"checksums,omitempty"`
}

// Period includes Start and excludes End.
type Period struct {
	Start fabric.Instant `json:"start"`
	End   fabric.Instant `json:"end"`
}

// ProcessCounts counts operating system processes by role.
type ProcessCounts struct {
	Switch    int `json:"switch"`
	Reflector int `json:"reflector"`
	Rack      int `json:"rack"`
}

// ResourceSample holds the resource use of each role at one time.
type ResourceSample struct {
	// Seconds counts from the start of the load.
	Seconds   float64   `json:"time_s"`
	Switch    RoleUsage `json:"switch"`
	Reflector RoleUsage `json:"reflector"`
	Rack      RoleUsage `json:"rack"`
}

// RoleUsage holds totals over the processes of one role.
type RoleUsage struct {
	// CPUCores is the mean since the previous sample.
	CPUCores   float64 `json:"cpu_cores"`
	RSS        float64 `json:"rss_mb"`
	Threads    int     `json:"threads"`
	Goroutines int     `json:"goroutines"`
	// Addresses counts the live entries in the tables of switches or reflectors.
	Addresses int `json:"addresses,omitempty"`
	// StoreSize is in MiB. Only reflectors have a store.
	StoreSize float64 `json:"store_mb,omitempty"`
}

// The values of Fault.Action.
const (
	ActionLinkDown      = "link_down"
	ActionLinkBlackhole = "link_blackhole"
	ActionKill          = "kill"
	ActionPause         = "pause"
	ActionPartition     = "partition"
	ActionImpair        = "impair"
	ActionClockSkew     = "clock_skew"
	ActionDrain         = "drain"
	ActionEvacuate      = "evacuate"
	ActionSlowDisk      = "slow_disk"
	ActionFullDisk      = "full_disk"
)

// Link is one attachment.
type Link struct {
	Rack   fabric.RackID   `json:"rack"`
	Switch fabric.RouterID `json:"switch"`
}

// Fault is one injection, with its targets resolved. Strings have the values of a scenario file,
// and an empty one means the default.
type Fault struct {
	Action string `json:"action"`
	// Nodes, Links and Racks are the targets. A link fault lists every link that it affects in Links.
	// A paused rack process lists all of its racks.
	Nodes []fabric.RouterID `json:"nodes,omitempty"`
	Links []Link            `json:"links,omitempty"`
	Racks []fabric.RackID   `json:"racks,omitempty"`
	// From is the other side of a partition. Empty means every switch and reflector not in Nodes.
	From      []fabric.RouterID `json:"from,omitempty"`
	Plane     string            `json:"plane,omitempty"`
	IsOneWay  bool              `json:"one_way,omitempty"`
	Direction string            `json:"direction,omitempty"`
	Disk      string            `json:"disk,omitempty"`
	Delay     time.Duration     `json:"delay,omitempty"`
	Jitter    time.Duration     `json:"jitter,omitempty"`
	Loss      float64           `json:"loss,omitempty"`
	Reorder   float64           `json:"reorder,omitempty"`

	// The fault takes effect between StartedAt and AppliedAt, and ends between UndoneAt and
	// RestoredAt. AppliedAt and RestoredAt are 0 if the change is instantaneous. UndoneAt is 0 if
	// the fault was never undone. A kill is undone by starting the new process.
	StartedAt  fabric.Instant `json:"started_at"`
	AppliedAt  fabric.Instant `json:"applied_at,omitempty"`
	UndoneAt   fabric.Instant `json:"undone_at,omitempty"`
	RestoredAt fabric.Instant `json:"restored_at,omitempty"`
	// UndoMargin is how much earlier than UndoneAt the logs of other hosts may show the end of the
	// fault. UndoneAt itself stays exact on the clock of a restarted process.
	UndoMargin time.Duration `json:"undo_margin,omitempty"`
}

// WriteRun saves run in a history directory.
func WriteRun(directory string, run *Run) error {
	data, err := json.MarshalIndent(run, "", "  ")
	if err != nil {
		return fmt.Errorf("encode %s: %w", RunFileName, err)
	}
	return os.WriteFile(filepath.Join(directory, RunFileName), data, 0o600)
}

// ReadRun loads what WriteRun saved.
func ReadRun(directory string) (*Run, error) {
	path := filepath.Join(directory, RunFileName)
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read run record: %w", err)
	}
	run := &Run{}
	if err := json.Unmarshal(data, run); err != nil {
		return nil, fmt.Errorf("parse %s: %w", path, err)
	}
	return run, nil
}
