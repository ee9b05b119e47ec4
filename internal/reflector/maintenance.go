package reflector

import "bilvane.example/evpn/internal/config"

// SetDrained starts or ends planned maintenance. A drained reflector keeps serving, but each switch
// that has another synchronized reflector makes that one its active feed.
func (r *Reflector) SetDrained(isDrained bool) { r.isDrained = isDrained }

// Reconfigure replaces the settings by a result of config.Reflector.MergeReloadable.
func (r *Reflector) Reconfigure(settings config.Reflector) { r.config = settings }
