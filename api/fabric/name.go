package fabric

import (
	"fmt"
	"strings"
)

const maxNameLength = 48

// Name is the operator's name for a fabric, in lower case. It is empty if the configuration has none.
type Name string

// ConflictsWith reports whether name and other are known to be of different fabrics. An empty name
// conflicts with none, so that a running fabric can be named one node at a time.
func (name Name) ConflictsWith(other Name) bool { return name != "" && other != "" && name != other }

// UnmarshalText implements encoding.TextUnmarshaler.
func (name *Name) UnmarshalText(text []byte) error {
	lowerCase := strings.ToLower(string(text))
	if len(text) == 0 || len(text) > maxNameLength || strings.Trim(lowerCase, "abcdefghijklmnopqrstuvwxyz0123456789._-") != "" {
		return fmt.Errorf("invalid fabric name %.60q: expected 1 to %d letters, digits, '.', '_' and '-'", text, maxNameLength)
	}
	*name = Name(lowerCase)
	return nil
}
