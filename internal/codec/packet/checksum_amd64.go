package packet

import "golang.org/x/sys/cpu"

// sumBlocksAVX2 requires that the length of data is a positive multiple of checksumBlockSize.
//
//go:noescape
func sumBlocksAVX2(data []byte) uint64

func sumBlocks(data []byte) uint64 {
	if cpu.X86.HasAVX2 {
		return sumBlocksAVX2(data)
	}
	return sumBlocksPortably(data)
}
