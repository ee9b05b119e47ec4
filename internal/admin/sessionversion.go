package admin

import (
	"cmp"
	"fmt"

	"bilvane.example/evpn/internal/codec/wire"
)

// SessionVersion is the version of the sessions between switches and reflectors. Nodes of different ones refuse each other.
type SessionVersion uint8

const (
	// CurrentSessionVersion is that of this build.
	CurrentSessionVersion SessionVersion = wire.Version
	// unreportedSessionVersion is that of 0.2 and 0.3, which report none.
	unreportedSessionVersion SessionVersion = 3
)

// CheckRestart returns an error if a node of version, which subject names, would come back with next. Either may be unreported.
func (version SessionVersion) CheckRestart(subject string, next SessionVersion) error {
	version, next = cmp.Or(version, unreportedSessionVersion), cmp.Or(next, unreportedSessionVersion)
	if version == next {
		return nil
	}
	return fmt.Errorf("%s has session version %d, which refuses version %d, so a rolling restart would cut nodes off: "+
		`follow "Upgrade in two halves" in docs/operations.md`, subject, version, next)
}
