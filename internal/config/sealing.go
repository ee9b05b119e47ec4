package config

import (
	"cmp"
	"slices"
)

// SealingMode selects which datagrams a node sends and accepts. Neighbors in sealingModes work together.
type SealingMode string

// The values of SealingMode. The empty one is SealingOff.
const (
	SealingOff SealingMode = "off"
	// SealingAccept accepts both formats, and seals for a peer that does.
	SealingAccept SealingMode = "accept"
	// SealingPrefer accepts both formats, and always seals.
	SealingPrefer  SealingMode = "prefer"
	SealingRequire SealingMode = "require"
	// SealingAuto is SealingRequire, but SealingOff if the only secret is FirstSecret and the node lacks it.
	SealingAuto SealingMode = "auto"
)

var sealingModes = []SealingMode{SealingOff, SealingAccept, SealingPrefer, SealingRequire}

// SecretID numbers the secrets of a fabric in the order of their creation.
type SecretID uint16

// FirstSecret is created only together with a certificate authority, so a fabric of an earlier release has none.
const FirstSecret SecretID = 1

// UnmarshalText implements encoding.TextUnmarshaler.
func (mode *SealingMode) UnmarshalText(text []byte) (err error) {
	*mode, err = ParseEnum(string(text), append([]SealingMode{SealingAuto}, sealingModes...)...)
	return err
}

// Sealing configures the authentication and encryption of datagrams.
type Sealing struct {
	Mode SealingMode `yaml:"sealing,omitempty"`
	// Secrets names those of the node's .secret file that the node accepts. It prefers the last. Nil is FirstSecret.
	Secrets []SecretID `yaml:"secrets,omitempty,flow"`
}

// IsOff is false for SealingAuto.
func (sealing Sealing) IsOff() bool { return sealing.Mode == "" || sealing.Mode == SealingOff }

// ListSecrets returns the secrets in use, in ascending order.
func (sealing Sealing) ListSecrets() []SecretID {
	switch {
	case sealing.IsOff():
		return nil
	case len(sealing.Secrets) == 0:
		return []SecretID{FirstSecret}
	}
	return slices.Compact(slices.Sorted(slices.Values(sealing.Secrets)))
}

// RankSecrets is ListSecrets with the preferred one last.
func (sealing Sealing) RankSecrets() []SecretID {
	ranked := sealing.ListSecrets()
	if len(ranked) < 2 {
		return ranked
	}
	preferred := sealing.Secrets[len(sealing.Secrets)-1]
	return append(slices.DeleteFunc(ranked, func(id SecretID) bool { return id == preferred }), preferred)
}

// StepTowards returns the settings that are at most stepCount modes from the end of sealingModes opposite to target,
// but not behind sealing, with the secrets of both and the preference of target. Neither mode may be SealingAuto.
func (sealing Sealing) StepTowards(target Sealing, stepCount int) Sealing {
	from, to := slices.Index(sealingModes, cmp.Or(sealing.Mode, SealingOff)), slices.Index(sealingModes, cmp.Or(target.Mode, SealingOff))
	index := max(from, min(to, stepCount))
	if to < from {
		index = min(from, max(to, len(sealingModes)-1-stepCount))
	}
	step := Sealing{Mode: sealingModes[index], Secrets: slices.Concat(sealing.RankSecrets(), target.RankSecrets())}
	step.Secrets = step.RankSecrets()
	return step
}

func (check *validator) requireSealing(process *Process, files TLS) {
	if process.Sealing.IsOff() {
		return
	}
	check.require(files.Certificate != "", "sealing", "the secrets are beside the certificate file: set tls.ca and tls.certificate (see 'evpn cert --help')")
	check.require(process.Listen.IP != 0, "listen", "sealing binds each key to both endpoints: expected the address at which the peers reach this node, got %v", process.Listen)
	check.require(!slices.Contains(process.Sealing.Secrets, 0), "secrets", "expected numbers from 1, as 'evpn cert --new-secret' prints them")
}

// SetSealing replaces the sealing of any role's configuration.
func (process *Process) SetSealing(sealing Sealing) { process.Sealing = sealing }

// mergeSealing takes that of next, unless it depends on another endpoint or certificate file, which need a restart. A node that
// seals already takes it in any case, because its next process must find peers that accept its secret.
func (process *Process) mergeSealing(next Process, hasSameFiles bool) {
	if hasSameFiles && process.Listen == next.Listen || !process.Sealing.IsOff() {
		process.Sealing = next.Sealing
	}
}
