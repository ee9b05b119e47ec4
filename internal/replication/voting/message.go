package voting

import (
	"cmp"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/vrf"
)

// Ballot identifies a round. The zero value precedes every round.
type Ballot struct {
	Number   uint64
	Proposer fabric.RouterID
}

// Compare orders ballots by number, and then by proposer.
func (ballot Ballot) Compare(other Ballot) int {
	return cmp.Or(cmp.Compare(ballot.Number, other.Number), cmp.Compare(ballot.Proposer, other.Proposer))
}

func getHigherBallot(left, right Ballot) Ballot {
	if left.Compare(right) < 0 {
		return right
	}
	return left
}

// Batch holds the calls that one member, their origin, offers with each promise until it has their results.
type Batch struct {
	// ID is the ballot of the first of those promises. It is zero if there are no calls.
	ID Ballot
	// Requests has an empty element for a canceled call.
	Requests [][]byte
}

// Receipt has the results of a Batch. As part of the register's value, it keeps a later round from planning the batch again.
type Receipt struct {
	Origin  fabric.RouterID
	BatchID Ballot
	Results [][]byte
}

// Proposal is a value of the register, together with the table that its proposer had.
type Proposal struct {
	Ballot Ballot
	// Records holds what that table lacked. They enter a table only once the proposal is chosen.
	Records []*vrf.Record
	// Receipts has at most one element per origin.
	Receipts []Receipt
}

// State is what a member keeps on its disk.
type State struct {
	// Members is in ascending order.
	Members []fabric.RouterID
	// IsVoter means that each of Members has shown this set, and that the other fields and the table include its state.
	IsVoter  bool
	Promised Ballot
	Accepted Proposal
}

// Kind tells which fields of a Message are set, besides Members.
type Kind uint8

const (
	// KindQuery asks for a KindState. Ballot.Number tells the sender's queries apart.
	KindQuery Kind = iota + 1
	// KindState has the Ballot of the query, the sender's promise in Known, and its accepted Proposal.
	KindState
	// KindPrepare asks for a promise of Ballot. Known is the ballot of the proposal that the sender has accepted.
	KindPrepare
	// KindPromise has the sender's accepted Proposal if that is later than the Known of the request, and its Batch.
	KindPromise
	// KindAccept asks to accept Proposal, which has Ballot.
	KindAccept
	// KindAccepted answers the KindAccept with Ballot.
	KindAccepted
	// KindRefusal answers the request with Ballot. The sender has promised Known.
	KindRefusal
	// KindCommit tells that the proposal with Ballot is chosen. Proposal has only the receiver's receipt.
	KindCommit
)

// Message goes from one member to another. It is immutable.
type Message struct {
	Kind Kind
	// Members is the sender's State.Members.
	Members       []fabric.RouterID
	Ballot, Known Ballot
	Proposal      Proposal
	Batch         Batch
}
