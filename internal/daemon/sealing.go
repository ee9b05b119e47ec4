package daemon

import (
	"fmt"
	"maps"
	"slices"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/sys/pki"
	"bilvane.example/evpn/internal/sys/seal"
)

// sealingSource is what the configuration of any role says about sealing.
type sealingSource struct {
	config.Sealing
	certificatePath string
	links           []config.Link
}

// getSealingSource takes a config.Reflector, config.Switch or config.RackHost.
func getSealingSource(settings any) sealingSource {
	switch settings := settings.(type) {
	case config.Reflector:
		return sealingSource{settings.Sealing, settings.TLS.Certificate, nil}
	case config.Switch:
		return sealingSource{settings.Sealing, settings.TLS.Certificate, settings.Links}
	case config.RackHost:
		return sealingSource{settings.Sealing, settings.TLS.Certificate, nil}
	}
	return sealingSource{}
}

// loadSettings reads the secrets, and resolves config.SealingAuto.
func (source sealingSource) loadSettings() (seal.Settings, error) {
	if source.IsOff() {
		return seal.Settings{Mode: config.SealingOff}, nil
	}
	path := pki.GetSecretsPath(source.certificatePath)
	available, err := pki.LoadSecrets(path)
	if err != nil {
		return seal.Settings{}, fmt.Errorf("sealing: %w", err)
	}
	ids := source.RankSecrets()
	loaded := seal.Settings{Mode: source.Mode, Secrets: seal.Secrets{}, PreferredID: ids[len(ids)-1]}
	if source.Mode == config.SealingAuto {
		if _, hasFirst := available[config.FirstSecret]; !hasFirst && slices.Equal(ids, []config.SecretID{config.FirstSecret}) {
			return seal.Settings{Mode: config.SealingOff}, nil
		}
		loaded.Mode = config.SealingRequire
	}
	for _, id := range ids {
		secret, isAvailable := available[id]
		if !isAvailable {
			return seal.Settings{}, fmt.Errorf("sealing: %s has the secrets %v, expected %d: install the file that 'evpn cert --new-secret' has written, and name the secret that it has printed",
				path, slices.Sorted(maps.Keys(available)), id)
		}
		loaded.Secrets[id] = secret
	}
	return source.addRacks(loaded), nil
}

func (source sealingSource) addRacks(loaded seal.Settings) seal.Settings {
	loaded.Racks = map[fabric.Endpoint]bool{}
	for _, link := range source.links {
		loaded.Racks[link.Address] = true
	}
	return loaded
}

// sealing connects the layer of a node to its configuration. The reloader's mutex guards applied and source.
type sealing struct {
	*seal.Layer
	source  sealingSource
	applied seal.Settings
}

// start precedes the loop. settings is as for getSealingSource.
func (state *sealing) start(settings any) error {
	loaded, err := getSealingSource(settings).loadSettings()
	if err == nil {
		state.apply(settings, loaded)
	}
	return err
}

func (state *sealing) isConfigured(source sealingSource) bool {
	return source.Mode == state.source.Mode && slices.Equal(source.Secrets, state.source.Secrets)
}

// prepare returns the argument of apply. It reads the file of the secrets only if the keys of sealing change, so that
// a faulty or replaced file affects no other change.
func (state *sealing) prepare(next any) (seal.Settings, error) {
	source := getSealingSource(next)
	if state.isConfigured(source) {
		return source.addRacks(state.applied), nil
	}
	return source.loadSettings()
}

// apply runs on the loop.
func (state *sealing) apply(settings any, prepared seal.Settings) {
	state.source, state.applied = getSealingSource(settings), prepared
	state.Configure(prepared)
}

// checkNextStart returns an error if a process with next would have other secrets under the same configuration.
func (state *sealing) checkNextStart(next any) error {
	source := getSealingSource(next)
	// The next binary reports a file that is invalid.
	loaded, err := source.loadSettings()
	if err == nil && state.isConfigured(source) && !maps.Equal(loaded.Secrets, state.applied.Secrets) {
		return fmt.Errorf("%s has other datagram secrets than those in use, so the next process could reach no peer: restore the earlier file",
			pki.GetSecretsPath(source.certificatePath))
	}
	return nil
}

// sealingChange has the effective settings before and after a change.
type sealingChange struct{ running, target config.Sealing }

func describeSettings(settings seal.Settings) config.Sealing {
	return config.Sealing{Mode: settings.Mode, Secrets: settings.RankSecrets()}
}

// planChange returns nil if next has the same effect as the running settings.
func (state *sealing) planChange(next any) (*sealingChange, error) {
	prepared, err := state.prepare(next)
	running, target := describeSettings(state.applied), describeSettings(prepared)
	if err != nil || running.Mode == target.Mode && slices.Equal(running.Secrets, target.Secrets) {
		return nil, err
	}
	return &sealingChange{running, target}, nil
}

// setStep gives the configuration at settings the sealing of phase, which works with the nodes that are one phase
// behind or ahead. change may be nil.
func (change *sealingChange) setStep(settings any, phase api.InstallPhase) {
	stepCount := 1
	if phase == api.PhaseSeal {
		stepCount = 2
	}
	if change != nil {
		settings.(interface{ SetSealing(config.Sealing) }).SetSealing(change.running.StepTowards(change.target, stepCount))
	}
}
