package fabric

import (
	"fmt"
	"slices"
)

// BindingRank is the evidence for a Binding. Between two MACs that answer for one IP, the higher rank owns it.
type BindingRank int8

const (
	// RankReply means that the MAC has only answered requests for the IP, as a proxy does too.
	RankReply BindingRank = iota - 1
	// RankUse means that the MAC has announced the IP, or given it as its own in a request.
	RankUse
	// RankDeclared means that the IP is declared for the MAC's port.
	RankDeclared
)

var rankNames = []string{"reply", "use", "declared"}

func (rank BindingRank) String() string { return rankNames[rank-RankReply] }

// MarshalText implements encoding.TextMarshaler.
func (rank BindingRank) MarshalText() ([]byte, error) { return []byte(rank.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (rank *BindingRank) UnmarshalText(text []byte) error {
	index := slices.Index(rankNames, string(text))
	if index < 0 {
		return fmt.Errorf("invalid rank %q, expected one of %v", text, rankNames)
	}
	*rank = RankReply + BindingRank(index)
	return nil
}

// The flags of a stored or sent binding. bindingFlagRouter has the position of R in the ARP/ND extended community (RFC 9047).
const bindingFlagRouter, bindingFlagReply, bindingFlagDeclared = 0x01, 0x40, 0x80

// EncodeFlags returns IsRouter and Rank in one byte.
func (binding *Binding) EncodeFlags() (flags byte) {
	if binding.IsRouter {
		flags = bindingFlagRouter
	}
	return flags | [...]byte{bindingFlagReply, 0, bindingFlagDeclared}[binding.Rank-RankReply]
}

// DecodeFlags sets IsRouter and Rank from the result of EncodeFlags.
func (binding *Binding) DecodeFlags(flags byte) {
	binding.IsRouter, binding.Rank = flags&bindingFlagRouter != 0, RankUse
	if flags&bindingFlagDeclared != 0 {
		binding.Rank = RankDeclared
	} else if flags&bindingFlagReply != 0 {
		binding.Rank = RankReply
	}
}

// GetBindingLimit returns the number of bindings that one MAC may have with rank. The undeclared ranks share one limit.
// The bindings of a replaced declaration stay until they age out, so there is room for several.
func (rank BindingRank) GetBindingLimit() int {
	if rank == RankDeclared {
		return 4 * MaxDeclaredIPs
	}
	return MaxBindingsPerMAC
}
