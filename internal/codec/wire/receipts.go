package wire

import "bilvane.example/evpn/api/fabric"

// Numbering precedes changed addresses between reflectors. The sender has Count of them from its own switches, and numbers
// them from First, alike for every reflector. Or it relays or replays one for each element of Relayed.
type Numbering struct {
	First uint64
	Count uint32
	// Origins has at most MaxRelayedCount elements, as has Relayed.
	Origins []NumberingOrigin
	Relayed []RelayedNumber
	// IsBurst means that the sender has withheld some of those from its switches, for their rate.
	IsBurst bool
}

// NumberingOrigin is a process that numbers changes. The zero value stands for the changes without a number.
type NumberingOrigin struct {
	Reflector   fabric.RouterID
	Incarnation Incarnation
}

// RelayedNumber is the number, below 2⁴⁸, that the element OriginIndex of Numbering.Origins has given a change.
type RelayedNumber struct {
	OriginIndex uint16
	Number      uint64
}

// ReceiptRequest asks a reflector for Receipts.
type ReceiptRequest struct{}

// RelayOffer states that a new session's relays, and every MarkerAck behind them, wait for a RelayRequest.
type RelayOffer struct{}

// RelayRequest answers a RelayOffer, behind Receipts.
type RelayRequest struct{}

// Receipt states that a table has merged the changes that one incarnation of Reflector numbered in [First, End).
type Receipt struct {
	Reflector   fabric.RouterID
	Incarnation Incarnation
	First, End  uint64
}

// Receipts answers a ReceiptRequest. Its receiver need not relay the changes in Ranges. An origin without a range
// keeps that of the session's earlier answers. Before the Introduction it opens a session, and includes the sender's own changes.
type Receipts struct{ Ranges []Receipt }

const (
	receiptLength = 28
	// MaxReceiptCount bounds Receipts.Ranges.
	MaxReceiptCount = maxPayloadLength / receiptLength
	// MaxRelayedCount bounds Numbering.Relayed.
	MaxRelayedCount = 2048
)

func (*Numbering) isMessage()      {}
func (*ReceiptRequest) isMessage() {}
func (*Receipts) isMessage()       {}
func (*RelayOffer) isMessage()     {}
func (*RelayRequest) isMessage()   {}

func (output writer) putNumbering(numbering *Numbering) writer {
	output = output.putInteger(numbering.First, 8).putInteger(uint64(numbering.Count), 4).putInteger(uint64(len(numbering.Origins)), 2)
	for _, origin := range numbering.Origins {
		output = output.putInteger(uint64(origin.Reflector), 4).putInteger(uint64(origin.Incarnation), 8)
	}
	output = output.putInteger(uint64(len(numbering.Relayed)), 2)
	for _, relayed := range numbering.Relayed {
		output = output.putInteger(uint64(relayed.OriginIndex), 2).putInteger(relayed.Number, 6)
	}
	return output.putBool(numbering.IsBurst)
}

func (input *reader) readNumbering(numbering *Numbering) *Numbering {
	*numbering = Numbering{First: input.readInteger(8), Count: uint32(input.readInteger(4)), Origins: numbering.Origins[:0], Relayed: numbering.Relayed[:0]}
	for count := input.readInteger(2); count > 0 && !input.isInvalid; count-- {
		numbering.Origins = append(numbering.Origins, NumberingOrigin{fabric.RouterID(input.readInteger(4)), Incarnation(input.readInteger(8))})
	}
	for count := input.readInteger(2); count > 0 && !input.isInvalid; count-- {
		relayed := RelayedNumber{uint16(input.readInteger(2)), input.readInteger(6)}
		input.require(int(relayed.OriginIndex) < len(numbering.Origins))
		numbering.Relayed = append(numbering.Relayed, relayed)
	}
	numbering.IsBurst = input.readBool()
	input.require(max(len(numbering.Origins), len(numbering.Relayed)) <= MaxRelayedCount && (numbering.Count == 0 || len(numbering.Relayed) == 0))
	return numbering
}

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
