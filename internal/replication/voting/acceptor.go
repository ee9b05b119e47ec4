package voting

import (
	"slices"

	"bilvane.example/evpn/api/fabric"
)

func (member *Member) sendQuery(p *peer) {
	if !member.state.IsVoter && !p.hasShownState {
		member.enqueueMessage(p, &Message{Kind: KindQuery, Members: member.state.Members, Ballot: Ballot{Number: member.queryNumber}}, 0)
	}
}

// receiveState takes over what p has promised and accepted. This member may have given the same votes, on a disk that is lost,
// and a quorum of another member set need not intersect one of this.
func (member *Member) receiveState(p *peer, message *Message) {
	state := &member.state
	if state.IsVoter || message.Ballot.Number != member.queryNumber {
		return
	}
	p.hasShownState, state.Promised = true, getHigherBallot(state.Promised, message.Known)
	if message.Proposal.Ballot.Compare(state.Accepted.Ballot) > 0 {
		state.Accepted, member.mayBeUnresolved = message.Proposal, true
	}
	if len(member.ListUnconfirmed()) == 0 {
		state.IsVoter = true
		member.host.Save(state)
	}
}

func (member *Member) canVote() bool { return member.state.IsVoter && member.host.IsReady() }

// answerRequests leaves a request of another member set unanswered, until the configurations agree.
func (member *Member) answerRequests(now fabric.Instant, p *peer) (hasAnswered bool) {
	state := &member.state
	if query := p.query; p.isQueryDue && slices.Equal(query.Members, state.Members) {
		p.isQueryDue, hasAnswered = false, true
		member.sendStoredAnswer(p, &Message{Kind: KindState, Ballot: query.Ballot, Known: state.Promised, Proposal: state.Accepted})
	}
	if request := p.request; request != nil && slices.Equal(request.Members, state.Members) && member.canVote() {
		p.request, hasAnswered = nil, true
		member.castVote(now, p, request)
	}
	return hasAnswered
}

// sendStoredAnswer also writes a state that is unchanged, because what was read at the start may not have been synced.
func (member *Member) sendStoredAnswer(p *peer, answer *Message) {
	answer.Members = member.state.Members
	member.enqueueMessage(p, answer, member.host.Save(&member.state))
}

// castVote answers a KindPrepare or KindAccept. It promises a ballot only once, so a proposer that has restarted cannot use one twice.
func (member *Member) castVote(now fabric.Instant, p *peer, request *Message) {
	state := &member.state
	if order := request.Ballot.Compare(state.Promised); order < 0 || order == 0 && request.Kind == KindPrepare {
		member.enqueueMessage(p, &Message{Kind: KindRefusal, Members: state.Members, Ballot: request.Ballot, Known: state.Promised}, 0)
		return
	}
	state.Promised = request.Ballot
	if p.id != member.id {
		member.yieldToRival(now)
	}
	answer := &Message{Kind: KindAccepted, Ballot: request.Ballot}
	if request.Kind == KindAccept {
		state.Accepted, member.mayBeUnresolved = request.Proposal, true
	} else {
		answer.Kind, answer.Batch = KindPromise, member.offerBatch(now, request.Ballot)
		if state.Accepted.Ballot.Compare(request.Known) > 0 {
			answer.Proposal = state.Accepted
		}
	}
	member.sendStoredAnswer(p, answer)
}
