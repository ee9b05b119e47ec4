//go:build !amd64

package packet

func sumBlocks(data []byte) uint64 { return sumBlocksPortably(data) }
