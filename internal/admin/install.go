package admin

import (
	"fmt"
	"slices"
)

// maxInstallSize holds the file of a reflector with config.MaxListLength switches, or of racks with 200,000 VMs.
const maxInstallSize = 32 << 20

// InstallPhase selects how much of a new configuration file takes effect.
type InstallPhase string

const (
	// PhaseCompare changes nothing.
	PhaseCompare InstallPhase = "compare"
	// PhaseAdd applies and saves the file, but keeps the peers and links that it removes.
	PhaseAdd InstallPhase = "add"
	// PhaseDropReflectors is PhaseAdd, except that a switch keeps no reflector that the file removes.
	PhaseDropReflectors InstallPhase = "drop_reflectors"
	// PhaseFinish applies the file, and replaces the one that the node starts with.
	PhaseFinish InstallPhase = "finish"
)

// Validate refuses an unknown or empty phase.
func (phase InstallPhase) Validate() error {
	if phases := []InstallPhase{PhaseCompare, PhaseAdd, PhaseDropReflectors, PhaseFinish}; !slices.Contains(phases, phase) {
		return fmt.Errorf("phase is %q: expected one of %v", phase, phases)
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
