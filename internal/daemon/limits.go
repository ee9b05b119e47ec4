package daemon

import (
	"bilvane.example/evpn/api"
	"bilvane.example/evpn/internal/config"
)

// copyLimits returns settings with the limits of source. A rack process has none.
func copyLimits[Settings config.Reloadable[Settings]](settings, source Settings) Settings {
	switch target := any(&settings).(type) {
	case *config.Switch:
		target.Limits = any(source).(config.Switch).Limits
	case *config.Reflector:
		target.Limits = any(source).(config.Reflector).Limits
	}
	return settings
}

// compareFileLimits returns admin.ConfigResult.FileLimitChanges for next.
func (service *reloader[Settings]) compareFileLimits(next Settings) []api.ConfigChange {
	if _, isRack := any(next).(config.RackHost); isRack {
		return nil
	}
	saved, err := service.load(service.process.settings.Path)
	if err != nil {
		return nil
	}
	changes, err := config.ListChanges(copyLimits(next, saved), next)
	if err != nil {
		return nil
	}
	return append([]api.ConfigChange{}, changes...)
}
