package api

import "slices"

// ConfigRequest makes a node compare the file at the absolute Path with its running configuration.
type ConfigRequest struct {
	Path string `json:"path"`
	// ShouldApply also applies the file, unless a change needs a restart.
	ShouldApply bool `json:"apply"`
}

// ConfigResult answers a ConfigRequest or an InstallRequest.
type ConfigResult struct {
	Changes   []ConfigChange `json:"changes"`
	IsApplied bool           `json:"applied"`
	// IsFileDifferent compares the content of an InstallRequest with the file that the node starts with.
	IsFileDifferent bool `json:"file_differs,omitempty"`
	// FileLimitChanges lead from the limits of that file to those of the content. It is nil for a rack process or an invalid
	// file, and empty if the limits are equal.
	FileLimitChanges []ConfigChange `json:"file_limit_changes,omitzero"`
	// TemporaryLimits lead from the running limits to those of the content, if applying the content keeps the running ones.
	TemporaryLimits []ConfigChange `json:"temporary_limits,omitempty"`
	// ChangesSealing means that the content of an InstallRequest has another effective mode of sealing, or other secrets.
	ChangesSealing bool `json:"changes_sealing,omitempty"`
	// Refusal is the reason why a request with ShouldApply changed nothing.
	Refusal string `json:"refusal,omitempty"`
}

// ConfigChange is one setting that differs between two configurations. An absent value is empty.
type ConfigChange struct {
	Key  string `json:"key"`
	From string `json:"from"`
	To   string `json:"to"`
	// NeedsRestart means that a running node cannot apply the change.
	NeedsRestart bool `json:"needs_restart"`
}

// InstallPhase selects how much of a new configuration file takes effect.
type InstallPhase string

const (
	// PhaseCompare changes nothing.
	PhaseCompare InstallPhase = "compare"
	// PhaseAdd applies and saves the file, but keeps the peers and links that it removes.
	PhaseAdd InstallPhase = "add"
	// PhaseSeal is PhaseAdd, which changes the mode of sealing by one step, with a second step.
	PhaseSeal InstallPhase = "seal"
	// PhaseDropReflectors is PhaseAdd, except that a switch keeps no reflector that the file removes.
	PhaseDropReflectors InstallPhase = "drop_reflectors"
	// PhaseFinish applies the file, and replaces the one that the node starts with.
	PhaseFinish InstallPhase = "finish"
)

// Validate refuses an unknown or empty phase.
func (phase InstallPhase) Validate() error {
	if phases := []InstallPhase{PhaseCompare, PhaseAdd, PhaseSeal, PhaseDropReflectors, PhaseFinish}; !slices.Contains(phases, phase) {
		return Errorf(CodeInvalid, "phase is %q: expected one of %v", phase, phases)
	}
	return nil
}

// InstallRequest carries a node's configuration file. A change that needs a restart takes effect at the
// first start after PhaseFinish.
type InstallRequest struct {
	Content string       `json:"content"`
	Phase   InstallPhase `json:"phase"`
}

// InstallConfig is the operation behind a fabric-wide change.
const InstallConfig Operation[InstallRequest, ConfigResult] = "/v1/config/install"
