package packet

import (
	"encoding/binary"
	"math/bits"
)

const checksumBlockSize = 64

// sumWords returns the ones' complement sum (RFC 1071) of initial and the 16-bit words of data.
func sumWords(initial uint32, data []byte) uint16 {
	// The sum does not depend on the byte order, apart from a final swap.
	var sum uint64
	if size := len(data) &^ (checksumBlockSize - 1); size > 0 {
		sum, data = sumBlocks(data[:size]), data[size:]
	}
	sum = sum>>32 + sum&0xffffffff
	for ; len(data) >= 4; data = data[4:] {
		sum += uint64(binary.LittleEndian.Uint32(data))
	}
	for index, value := range data {
		sum += uint64(value) << (8 * index)
	}
	return foldSum(uint64(bits.ReverseBytes16(foldSum(sum))) + uint64(initial))
}

func foldSum(sum uint64) uint16 {
	sum = sum>>32 + sum&0xffffffff
	sum = sum>>16 + sum&0xffff
	sum = sum>>16 + sum&0xffff
	return uint16(sum>>16 + sum)
}

// sumBlocksPortably returns a value that folds to the sum of the little-endian words of the whole blocks of data.
func sumBlocksPortably(data []byte) uint64 {
	var sum, carry uint64
	for ; len(data) >= checksumBlockSize; data = data[checksumBlockSize:] {
		sum, carry = bits.Add64(sum, binary.LittleEndian.Uint64(data), 0)
		sum, carry = bits.Add64(sum, binary.LittleEndian.Uint64(data[8:]), carry)
		sum, carry = bits.Add64(sum, binary.LittleEndian.Uint64(data[16:]), carry)
		sum, carry = bits.Add64(sum, binary.LittleEndian.Uint64(data[24:]), carry)
		sum, carry = bits.Add64(sum, binary.LittleEndian.Uint64(data[32:]), carry)
		sum, carry = bits.Add64(sum, binary.LittleEndian.Uint64(data[40:]), carry)
		sum, carry = bits.Add64(sum, binary.LittleEndian.Uint64(data[48:]), carry)
		sum, carry = bits.Add64(sum, binary.LittleEndian.Uint64(data[56:]), carry)
		sum, carry = bits.Add64(sum, 0, carry)
		sum += carry
	}
	return sum
}
