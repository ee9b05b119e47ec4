package deploy

import (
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

// KeepLimits returns a copy of source that renders each node with its own limits, because an inventory
// has no key for them. changes holds, by name, how a node's settings differ from those in source. If no limit differs, it returns source.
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
