//go:build !amd64 && !arm64

package table

import "unsafe"

// prefetchRange has no effect on this architecture.
func prefetchRange(unsafe.Pointer, uintptr) {}
