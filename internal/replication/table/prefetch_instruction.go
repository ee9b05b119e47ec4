//go:build amd64 || arm64

package table

import "unsafe"

// prefetchRange issues a prefetch instruction for each cache line of the size bytes at start.
// Unlike a load, it does not keep later instructions from retiring.
//
//go:noescape
func prefetchRange(start unsafe.Pointer, size uintptr)
