package deploy

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"go.yaml.in/yaml/v3"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/internal/config"
)

// nodeLimits holds the limits of one node. Only the field of its role is used, and a zero value selects the default.
type nodeLimits struct {
	reflector config.ReflectorLimits
	edge      config.SwitchLimits
}

// KeepLimits returns a copy of source that renders each node with its own limits, where the inventory
// sets none. changes holds, by name, how a node's settings differ from those in source. If no limit differs, it returns source.
func (source *Inventory) KeepLimits(changes map[string][]api.ConfigChange) (*Inventory, error) {
	kept := *source
	kept.limits = map[string]nodeLimits{}
	for name, list := range changes {
		for _, change := range list {
			key, isLimit := strings.CutPrefix(change.Key, "limits.")
			if !isLimit {
				continue
			}
			limits, setting := kept.limits[name], []byte(key+": "+change.From)
			if err := errors.Join(yaml.Unmarshal(setting, &limits.reflector), yaml.Unmarshal(setting, &limits.edge)); err != nil {
				return nil, fmt.Errorf("%s of %s: %w", change.Key, name, err)
			}
			kept.limits[name] = limits
		}
	}
	if len(kept.limits) == 0 {
		return source, nil
	}
	return &kept, nil
}

// selectSwitchLimits prefers the switch's entry, then the inventory's limits, then those of KeepLimits.
func (source *Inventory) selectSwitchLimits(entry edgeSwitch) config.SwitchLimits {
	own, shared, kept := entry.Limits, source.Limits, source.limits[entry.Router.Name].edge
	return config.SwitchLimits{
		AddressesPerRack: cmp.Or(own.AddressesPerRack, shared.AddressesPerRack, kept.AddressesPerRack),
		LearningRate:     cmp.Or(own.LearningRate, shared.LearningRate, kept.LearningRate),
		BroadcastRate:    cmp.Or(own.BroadcastRate, shared.BroadcastRate, kept.BroadcastRate),
	}
}

func (source *Inventory) selectReflectorLimits(entry routeReflector) config.ReflectorLimits {
	own, kept := entry.Limits, source.limits[entry.Router.Name].reflector
	return config.ReflectorLimits{AddressesPerRack: cmp.Or(own.AddressesPerRack, kept.AddressesPerRack), PathsPerSpeaker: cmp.Or(own.PathsPerSpeaker, kept.PathsPerSpeaker)}
}

// requireLimits also refuses an explicit zero, which would select the default.
func (check *validator) requireLimits(source *Inventory) {
	require := func(path string, value int) {
		check.require(value >= 1 && value <= config.MaxLimit || !check.document.HasKey(path), path, "%d is out of range: expected 1 to %d", value, config.MaxLimit)
	}
	requireSwitch := func(prefix string, limits config.SwitchLimits) {
		require(prefix+"limits.addresses_per_rack", limits.AddressesPerRack)
		require(prefix+"limits.learning_rate", limits.LearningRate)
		require(prefix+"limits.broadcast_rate", limits.BroadcastRate)
	}
	requireSwitch("", source.Limits)
	for index, entry := range source.Switches {
		requireSwitch(fmt.Sprintf("switches[%d].", index), entry.Limits)
	}
	for index, entry := range source.Reflectors {
		require(fmt.Sprintf("reflectors[%d].limits.addresses_per_rack", index), entry.Limits.AddressesPerRack)
		require(fmt.Sprintf("reflectors[%d].limits.paths_per_speaker", index), entry.Limits.PathsPerSpeaker)
	}
}
