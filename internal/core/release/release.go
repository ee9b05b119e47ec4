// Package release identifies the build of this binary.
package release

import (
	"cmp"
	"runtime/debug"
	"sync"
)

// linkedVersion is set by the linker in scripts/release.
var linkedVersion string

// GetVersion returns the version of a release archive, or else the module version that Go recorded.
var GetVersion = sync.OnceValue(func() string {
	if info, hasInfo := debug.ReadBuildInfo(); hasInfo {
		return cmp.Or(linkedVersion, info.Main.Version)
	}
	return linkedVersion
})
