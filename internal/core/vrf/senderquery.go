package vrf

import "bilvane.example/evpn/api/fabric"

// SenderQuery asks another switch whether it would route the packets of VM in Network. Only a switch that would answers.
type SenderQuery struct {
	VM       fabric.Key
	Network  NetworkID
	IsAnswer bool
}

// Encode returns the body of a datagram.
func (query SenderQuery) Encode() []byte {
	return appendBool(appendInteger(appendInteger(appendInteger(nil, query.VM.VNI, 3), query.VM.MAC, 6), query.Network, 5), query.IsAnswer)
}

// DecodeSenderQuery is the inverse of Encode.
func DecodeSenderQuery(body []byte) (SenderQuery, error) {
	input := reader{data: body}
	query := SenderQuery{VM: fabric.Key{VNI: input.readVNI(), MAC: fabric.MAC(input.readInteger(6))}, Network: NetworkID(input.readInteger(5)), IsAnswer: input.readBool()}
	if input.isInvalid || len(input.data) > 0 || query.Network == 0 {
		return SenderQuery{}, ErrEncoding
	}
	return query, nil
}
