package archive

import (
	"errors"
	"math/bits"
)

var errCorrupt = errors.New("reduced log is corrupt or truncated")

// coder is an adaptive binary arithmetic coder. Each method takes the value to encode and returns
// it, or ignores that argument and returns the decoded value, so one function defines both
// directions of a format. A byte-oriented compressor cannot spend less than a bit on a symbol
// without a repetition, and most symbols here are correct predictions.
type coder struct {
	isDecoding bool
	// data is the output, or the remaining input.
	data      []byte
	low, high uint32
	// window holds four bytes of input.
	window uint32
	err    error
}

// bitModel estimates the probability of a 1. The zero value means one half.
type bitModel struct {
	bias  int16
	count uint8
}

const (
	maxBias = 1<<15 - 16
	// maxCount bounds the number of past bits that a bitModel averages.
	maxCount = 120
	// modeledBitCount leading bits of a number, after the first, have adaptive probabilities.
	modeledBitCount = 3
)

// numberModel estimates the bit length and the leading bits of a number.
type numberModel struct {
	length  [64]bitModel
	leading [65][1 << modeledBitCount]bitModel
}

func newEncoder() coder { return coder{high: 1<<32 - 1} }

func newDecoder(data []byte) coder {
	c := coder{isDecoding: true, data: data, high: 1<<32 - 1}
	for range 4 {
		c.shiftByte()
	}
	return c
}

func (c *coder) shiftByte() {
	switch {
	case !c.isDecoding:
		c.data = append(c.data, byte(c.low>>24))
	case len(c.data) == 0:
		c.err = errCorrupt
	default:
		c.window, c.data = c.window<<8|uint32(c.data[0]), c.data[1:]
	}
	c.low, c.high = c.low<<8, c.high<<8|0xff
}

// finishEncoding returns the output.
func (c *coder) finishEncoding() []byte {
	for range 4 {
		c.shiftByte()
	}
	return c.data
}

func (c *coder) codeBit(model *bitModel, bit bool) bool {
	middle := c.low + uint32(uint64(c.high-c.low)*uint64(int(model.bias)+1<<15)>>16)
	if c.isDecoding {
		bit = c.window <= middle
	}
	target := maxBias
	if bit {
		c.high = middle
	} else {
		c.low, target = middle+1, -maxBias
	}
	model.bias += int16((target - int(model.bias)) / (int(model.count) + 2))
	model.count = min(model.count+1, maxCount)
	for (c.low^c.high)>>24 == 0 {
		c.shiftByte()
	}
	return bit
}

func (c *coder) codeNumber(model *numberModel, value uint64) uint64 {
	length := 0
	for length < 64 && c.codeBit(&model.length[length], bits.Len64(value) > length) {
		length++
	}
	result := uint64(min(length, 1))
	for position := length - 2; position >= 0; position-- {
		var uniform bitModel
		context := &uniform
		if result < 1<<modeledBitCount {
			context = &model.leading[length][result]
		}
		if result <<= 1; c.codeBit(context, value>>position&1 != 0) {
			result |= 1
		}
	}
	return result
}

type integer interface {
	~int | ~int64 | ~uint8 | ~uint32 | ~uint64
}

func codeValue[Value integer](c *coder, model *numberModel, value Value) Value {
	return Value(c.codeNumber(model, uint64(value)))
}

// codeDifference suits a value that is near reference, on either side.
func codeDifference[Value integer](c *coder, model *numberModel, value, reference Value) Value {
	difference := int64(value) - int64(reference)
	zigzag := c.codeNumber(model, uint64(difference<<1^difference>>63))
	return Value(int64(reference) + (int64(zigzag>>1) ^ -int64(zigzag&1)))
}

// codePrediction reports whether *value equals prediction, and then sets it when decoding.
func codePrediction[Value comparable](c *coder, model *bitModel, value *Value, prediction Value) bool {
	isCorrect := c.codeBit(model, *value == prediction)
	if isCorrect {
		*value = prediction
	}
	return isCorrect
}
