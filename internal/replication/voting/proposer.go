package voting

import (
	"cmp"
	"slices"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/vrf"
)

// The durations decide only how soon a round succeeds.
const (
	// phaseTimeout ends a round whose quorum does not answer.
	phaseTimeout = 5 * time.Second
	// rivalTimeout is how long another member's round may be silent before this one starts its own. Collisions double it twice.
	rivalTimeout = time.Second
	// latePromiseTimeout is how long a round that has a quorum waits for the promises of awaited members.
	latePromiseTimeout = 500 * time.Millisecond
	// backoffUnit bounds the random pause after a refusal. Each collision doubles it, up to maxCollisionCount.
	backoffUnit       = 20 * time.Millisecond
	maxCollisionCount = 6
)

const (
	// maxRoundCalls bounds the planning in one step of the event loop.
	maxRoundCalls = maxBatchCalls
	// maxAdoptedRecords keeps a proposal from growing while its rounds fail.
	maxAdoptedRecords = 4096
)

// proposer decides when this member runs a round.
type proposer struct {
	// round is nil between two rounds.
	round *round
	// highest is the highest ballot that this member has used, or that a refusal has named.
	highest Ballot
	// No round starts before backoffUntil, nor before rivalUntil while the proposer of the promised ballot is connected.
	backoffUntil, rivalUntil fabric.Instant
	// collisionCount counts the rounds that others have ended since the last commit.
	collisionCount int
	// mayBeUnresolved means that the table may lack a record of the accepted proposal.
	mayBeUnresolved bool
}

// round is one attempt to have a proposal chosen.
type round struct {
	// request is the KindPrepare or KindAccept of the present phase, which hasVoted members have granted.
	request  *Message
	hasVoted map[fabric.RouterID]bool
	// endsAt is the end of the phase. proposesAt ends the wait for awaited members, and is Never until a quorum has promised.
	endsAt, proposesAt fabric.Instant
	// adopted is the accepted proposal with the highest ballot so far.
	adopted Proposal
	offers  []offer
}

type offer struct {
	Batch
	origin fabric.RouterID
}

func (member *Member) advanceProposer(now fabric.Instant) fabric.Instant {
	if member.round != nil {
		member.advanceRound(now)
	}
	if round := member.round; round != nil {
		return min(round.endsAt, round.proposesAt)
	}
	if !member.hasCalls(now) && !member.mayBeUnresolved || !member.canVote() {
		return fabric.Never
	}
	startsAt := member.backoffUntil
	if member.isConnected(member.state.Promised.Proposer) {
		startsAt = max(startsAt, member.rivalUntil)
	}
	if now < startsAt {
		return startsAt
	}
	if !member.HasConnectedQuorum() {
		return fabric.Never
	}
	member.mayBeUnresolved = member.mayBeUnresolved && len(member.listMissingRecords(&member.state.Accepted)) > 0
	if !member.hasCalls(now) && !member.mayBeUnresolved {
		return fabric.Never
	}
	member.highest = Ballot{Number: max(member.highest.Number, member.state.Promised.Number) + 1, Proposer: member.id}
	member.round = &round{adopted: member.state.Accepted}
	member.findPeer(member.id).isAwaited = member.hasCalls(now)
	member.startPhase(now, &Message{Kind: KindPrepare, Ballot: member.highest, Known: member.state.Accepted.Ballot})
	return member.round.endsAt
}

func (member *Member) listMissingRecords(proposal *Proposal) []*vrf.Record {
	return slices.DeleteFunc(slices.Clone(proposal.Records), member.host.HasRecord)
}

// startPhase votes before it asks any other member. So one that loses its disk learns each of its votes from their proposers.
func (member *Member) startPhase(now fabric.Instant, request *Message) {
	round := member.round
	request.Members = member.state.Members
	round.request, round.hasVoted, round.endsAt, round.proposesAt = request, map[fabric.RouterID]bool{}, now.Add(phaseTimeout), fabric.Never
	for _, p := range member.peers {
		if p.id == member.id {
			member.castVote(now, p, request)
		} else {
			member.enqueueMessage(p, request, 0)
		}
	}
}

// yieldToRival follows a vote for another member, whose round also plans the calls of this one.
func (member *Member) yieldToRival(now fabric.Instant) {
	member.rivalUntil = now.Add(rivalTimeout << min(member.collisionCount/2, 2))
	member.abandonRound()
}

func (member *Member) abandonRound() {
	if member.round != nil {
		member.round, member.collisionCount = nil, min(member.collisionCount+1, maxCollisionCount)
	}
}

func (member *Member) receiveVote(now fabric.Instant, p *peer, vote *Message) {
	if vote.Kind == KindPromise {
		p.isAwaited, p.oldestBatchID = len(vote.Batch.Requests) > 0, cmp.Or(vote.Batch.ID, vote.Ballot)
	}
	round := member.round
	if round == nil || vote.Ballot != round.request.Ballot {
		return
	}
	switch {
	case vote.Kind == KindRefusal:
		member.highest = getHigherBallot(member.highest, vote.Known)
		member.backoffUntil = now.Add(time.Duration(member.random.Int64N(int64(backoffUnit << member.collisionCount))))
		member.abandonRound()
	case vote.Kind == KindAccepted:
		round.hasVoted[p.id] = true
	case round.request.Kind == KindPrepare:
		round.hasVoted[p.id], p.isAwaited = true, false
		if vote.Proposal.Ballot.Compare(round.adopted.Ballot) > 0 {
			round.adopted = vote.Proposal
		}
		if len(vote.Batch.Requests) > 0 {
			round.offers = append(round.offers, offer{vote.Batch, p.id})
		}
	}
}

func (member *Member) advanceRound(now fabric.Instant) {
	round := member.round
	switch {
	case now >= round.endsAt:
		member.round = nil
	case !IsQuorum(member.state.Members, func(id fabric.RouterID) bool { return round.hasVoted[id] }):
	case round.request.Kind == KindAccept:
		member.commitProposal(&round.request.Proposal)
	default:
		round.proposesAt = min(round.proposesAt, now.Add(latePromiseTimeout))
		isAwaited := func(p *peer) bool { return p.isAwaited && member.isConnected(p.id) }
		if now >= round.proposesAt || !slices.ContainsFunc(member.peers, isAwaited) {
			member.startPhase(now, &Message{Kind: KindAccept, Ballot: round.request.Ballot, Proposal: member.buildProposal(now)})
		}
	}
}

// buildProposal extends the adopted proposal by the oldest batches that it has no receipt of.
func (member *Member) buildProposal(now fabric.Instant) Proposal {
	round := member.round
	proposal := Proposal{Ballot: round.request.Ballot, Records: member.listMissingRecords(&round.adopted)}
	proposal.Receipts = slices.DeleteFunc(slices.Clone(round.adopted.Receipts), func(receipt Receipt) bool {
		p := member.findPeer(receipt.Origin)
		return p != nil && receipt.BatchID.Compare(p.oldestBatchID) < 0
	})
	for _, p := range member.peers {
		p.isAwaited = false
	}
	var planned []offer
	var requests [][]byte
	slices.SortStableFunc(round.offers, func(left, right offer) int { return left.ID.Compare(right.ID) })
	for _, offer := range round.offers {
		isPlanned := slices.ContainsFunc(proposal.Receipts, func(receipt Receipt) bool { return receipt.Origin == offer.origin && receipt.BatchID == offer.ID })
		if !isPlanned && len(requests)+len(offer.Requests) <= maxRoundCalls && len(proposal.Records) <= maxAdoptedRecords {
			planned, requests = append(planned, offer), append(requests, offer.Requests...)
		}
	}
	records, results := member.host.Plan(now, proposal.Records, requests)
	proposal.Records = append(proposal.Records, records...)
	for _, offer := range planned {
		proposal.Receipts = slices.DeleteFunc(proposal.Receipts, func(receipt Receipt) bool { return receipt.Origin == offer.origin })
		proposal.Receipts = append(proposal.Receipts, Receipt{Origin: offer.origin, BatchID: offer.ID, Results: results[:len(offer.Requests)]})
		results = results[len(offer.Requests):]
	}
	return proposal
}

func (member *Member) commitProposal(proposal *Proposal) {
	member.round = nil
	member.host.Apply(proposal.Records)
	for _, p := range member.peers {
		commit := &Message{Kind: KindCommit, Members: member.state.Members, Ballot: proposal.Ballot}
		if index := slices.IndexFunc(proposal.Receipts, func(receipt Receipt) bool { return receipt.Origin == p.id }); index >= 0 {
			commit.Proposal.Receipts = proposal.Receipts[index : index+1]
		}
		if p.id == member.id {
			member.receiveCommit(commit)
		} else {
			member.enqueueMessage(p, commit, 0)
		}
	}
}

func (member *Member) receiveCommit(commit *Message) {
	for _, receipt := range commit.Proposal.Receipts {
		member.finishBatch(receipt)
	}
	if commit.Ballot.Compare(member.state.Promised) >= 0 {
		member.rivalUntil, member.backoffUntil, member.collisionCount = 0, 0, 0
	}
}
