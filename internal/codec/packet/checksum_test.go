package packet

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func TestChecksumEqualsSumOfWords(t *testing.T) {
	random := make([]byte, maxCoalescedSize+8)
	_, _ = rand.NewChaCha8([32]byte{}).Read(random)
	for _, source := range [][]byte{random, make([]byte, len(random)), bytes.Repeat([]byte{0xff}, len(random))} {
		for size := 0; size <= maxCoalescedSize; size += 1 + size/256*61 {
			data, expected := source[size%8:][:size], uint32(0)
			for index, value := range data {
				if expected += uint32(value) << (8 * (1 - index%2)); expected > 0xffff {
					expected -= 0xffff
				}
			}
			if sum := sumWords(0, data); uint32(sum) != expected {
				t.Fatalf("%d bytes: got %#x, expected %#x", size, sum, expected)
			}
			if blocks := data[:size&^(checksumBlockSize-1)]; len(blocks) > 0 && foldSum(sumBlocks(blocks)) != foldSum(sumBlocksPortably(blocks)) {
				t.Fatalf("%d bytes: sumBlocks and sumBlocksPortably differ", size)
			}
		}
	}
}

func BenchmarkChecksum(b *testing.B) {
	segment := make([]byte, 1370)
	for b.Loop() {
		sumWords(0, segment)
	}
}
