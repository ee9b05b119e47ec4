package wire

import "bilvane.example/evpn/api/fabric"

// Numbering precedes Count changed addresses that the sending reflector has from its own switches. It numbers
// them from First, alike for every reflector.
type Numbering struct {
	First uint64
	Count uint32
}

// ReceiptRequest asks a reflector for Receipts.
type ReceiptRequest struct{}

// Receipt states that a table has merged the changes that one incarnation of Reflector numbered in [First, End).
type Receipt struct {
	Reflector   fabric.RouterID
	Incarnation Incarnation
	First, End  uint64
}

// Receipts answers a ReceiptRequest. Its receiver need not relay the changes in Ranges. An origin without a range
// keeps that of the session's earlier answers.
type Receipts struct{ Ranges []Receipt }

const (
	receiptLength = 28
	// MaxReceiptCount bounds Receipts.Ranges.
	MaxReceiptCount = maxPayloadLength / receiptLength
)

func (*Numbering) isMessage()      {}
func (*ReceiptRequest) isMessage() {}
func (*Receipts) isMessage()       {}

func (output writer) putReceipts(receipts *Receipts) writer {
	output = output.putInteger(uint64(len(receipts.Ranges)), 2)
	for _, receipt := range receipts.Ranges {
		output = output.putInteger(uint64(receipt.Reflector), 4).putInteger(uint64(receipt.Incarnation), 8).putInteger(receipt.First, 8).putInteger(receipt.End, 8)
	}
	return output
}

func (input *reader) readReceipts(receipts *Receipts) *Receipts {
	receipts.Ranges = receipts.Ranges[:0]
	for count := input.readInteger(2); count > 0 && !input.isInvalid; count-- {
		receipt := Receipt{
			Reflector: fabric.RouterID(input.readInteger(4)), Incarnation: Incarnation(input.readInteger(8)), First: input.readInteger(8), End: input.readInteger(8),
		}
		input.require(isValidRouterID(receipt.Reflector) && receipt.Incarnation != 0 && receipt.First < receipt.End)
		receipts.Ranges = append(receipts.Ranges, receipt)
	}
	return receipts
}
