package api

import (
	"bytes"
	"fmt"
)

// MaxPortNameLength holds a container ID, a slash and an interface name, or a libvirt domain's UUID and a MAC.
const MaxPortNameLength = 253

// PortName is the orchestrator's name for the port of a VM. It is unique in a rack, and follows a migration.
type PortName string

// UnmarshalText implements encoding.TextUnmarshaler.
func (name *PortName) UnmarshalText(text []byte) error {
	isInvalid := func(character rune) bool { return character <= ' ' || character > '~' }
	if len(text) > MaxPortNameLength || bytes.ContainsFunc(text, isInvalid) {
		return fmt.Errorf("invalid port name %.60q: expected up to %d printable ASCII characters without a space", text, MaxPortNameLength)
	}
	*name = PortName(text)
	return nil
}
