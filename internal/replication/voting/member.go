// Package voting orders the network calls of all reflectors, by Paxos on a single register (journal/network-calls.md).
//
// The register's value is a table of networks together with a Proposal. Tables only grow, and have their own replication, so no
// message carries one: each message follows its sender's records instead. Any member may propose, and its round plans the calls
// of each member that promises.
package voting

import (
	"math/rand/v2"
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/vrf"
)

// Position counts the writes to a Host's disk.
type Position uint64

// Host is the reflector of a Member. No method calls the Member.
type Host interface {
	// IsReady reports whether the table has caught up, and the disk works.
	IsReady() bool
	// IsConnected reports whether the session with id works.
	IsConnected(id fabric.RouterID) bool
	// Send sends message behind every network and subnet record of the table that id may lack. If it cannot yet, it is called again.
	// Without a session it drops message.
	Send(id fabric.RouterID, message *Message) (isSent bool)
	// Save starts to write state, and no later than that every record of the table.
	Save(state *State) Position
	IsStored(position Position) bool
	// HasRecord reports whether the table has record, or a later one of its key.
	HasRecord(record *vrf.Record) bool
	// Plan returns the records and results of requests, each as if adopted and the records of the earlier ones were in the table.
	// It leaves the table unchanged. The result of an empty request is not used.
	Plan(now fabric.Instant, adopted []*vrf.Record, requests [][]byte) (records []*vrf.Record, results [][]byte)
	// Apply merges the records of a chosen proposal into the table.
	Apply(records []*vrf.Record)
}

// Member is one reflector's part in the vote.
type Member struct {
	host   Host
	id     fabric.RouterID
	random *rand.Rand
	state  State
	// peers has an element for each of state.Members, in that order. That of id loops its messages back.
	peers []*peer
	// queryNumber counts the member sets of this process.
	queryNumber uint64
	// hasPeerWork means that some peer may have a request or an unsent message.
	hasPeerWork bool
	proposer
	callQueue
}

// peer is what a Member knows of one element of its set.
type peer struct {
	id fabric.RouterID
	// query is the session's last KindQuery. isQueryDue means that it has no answer under the present member set.
	query      *Message
	isQueryDue bool
	// request is the last KindPrepare or KindAccept, until this member may answer it.
	request *Message
	// outbox has at most one message of each kind.
	outbox []unsentMessage
	// hasShownState means that the peer has answered the query of the present member set.
	hasShownState bool
	// isAwaited means that the peer has offered calls too late for a round, so the next one waits for its promise.
	isAwaited bool
	// oldestBatchID is a lower bound for the ID of any batch whose results the peer awaits.
	oldestBatchID Ballot
}

// unsentMessage waits until the disk has position.
type unsentMessage struct {
	*Message
	position Position
}

// NewMember returns the member id of the set members, with the state from its disk.
func NewMember(host Host, id fabric.RouterID, members []fabric.RouterID, stored State, seed uint64) *Member {
	member := &Member{host: host, id: id, state: stored, random: rand.New(rand.NewPCG(seed, uint64(id)))}
	member.mayBeUnresolved = true
	member.SetMembers(members)
	return member
}

// SetMembers takes the configured reflectors, this one included. After a change the member votes only once each has shown it the same set.
func (member *Member) SetMembers(members []fabric.RouterID) {
	members = slices.Sorted(slices.Values(members))
	if !slices.Equal(members, member.state.Members) {
		member.state.Members, member.state.IsVoter = members, false
	} else if member.peers != nil {
		return
	}
	peers := make([]*peer, len(members))
	for index, id := range members {
		peers[index] = &peer{id: id}
		if previous := member.findPeer(id); previous != nil {
			peers[index].query, peers[index].isQueryDue, peers[index].request = previous.query, previous.query != nil, previous.request
		}
	}
	member.peers, member.round = peers, nil
	member.queryNumber++
	for _, p := range peers {
		member.sendQuery(p)
	}
}

func (member *Member) findPeer(id fabric.RouterID) *peer {
	if index := slices.IndexFunc(member.peers, func(p *peer) bool { return p.id == id }); index >= 0 {
		return member.peers[index]
	}
	return nil
}

// OpenSession follows the start of a session with id. No message of an earlier one arrives any more.
func (member *Member) OpenSession(id fabric.RouterID) {
	p := member.findPeer(id)
	if p == nil {
		return
	}
	// The peer may be another process, which must not take an answer to its predecessor for its own.
	p.query, p.isQueryDue, p.request, p.outbox = nil, false, nil, nil
	member.sendQuery(p)
	if round := member.round; round != nil && !round.hasVoted[id] {
		member.enqueueMessage(p, round.request, 0)
	}
}

// GetState returns the state in memory, which the caller must not change.
func (member *Member) GetState() *State { return &member.state }

// ListUnconfirmed returns the members that keep this one from voting, because they have not shown it the same set.
func (member *Member) ListUnconfirmed() []fabric.RouterID {
	return member.listMembers(func(p *peer) bool { return !member.state.IsVoter && !p.hasShownState })
}

// ListDisconnected returns the members without a working session.
func (member *Member) ListDisconnected() []fabric.RouterID {
	return member.listMembers(func(p *peer) bool { return !member.isConnected(p.id) })
}

// ListUnanswered returns the members that have not granted the present request of this one's round, if it has one.
func (member *Member) ListUnanswered() []fabric.RouterID {
	return member.listMembers(func(p *peer) bool { return member.round != nil && !member.round.hasVoted[p.id] })
}

func (member *Member) listMembers(isSelected func(*peer) bool) (ids []fabric.RouterID) {
	for _, p := range member.peers {
		if isSelected(p) {
			ids = append(ids, p.id)
		}
	}
	return ids
}

func (member *Member) isConnected(id fabric.RouterID) bool {
	return id == member.id || member.host.IsConnected(id)
}

// HasConnectedQuorum reports whether a round can succeed over the working sessions.
func (member *Member) HasConnectedQuorum() bool {
	return IsQuorum(member.state.Members, member.isConnected)
}

// IsQuorum reports whether the elements of members, which is in ascending order, that isIncluded selects are more than half,
// or are half and include the first. One of two members is no quorum, because it is one disk.
func IsQuorum(members []fabric.RouterID, isIncluded func(fabric.RouterID) bool) bool {
	count := 0
	for _, id := range members {
		if isIncluded(id) {
			count++
		}
	}
	return 2*count > len(members) || 2*count == len(members) && count > 1 && isIncluded(members[0])
}

// Receive takes a message of the member sender. The table has the records that preceded it.
func (member *Member) Receive(now fabric.Instant, sender fabric.RouterID, message *Message) {
	p := member.findPeer(sender)
	if p == nil {
		return
	}
	switch message.Kind {
	case KindQuery:
		p.query, p.isQueryDue, member.hasPeerWork = message, true, true
	case KindState:
		member.receiveState(p, message)
	case KindPrepare, KindAccept:
		p.request, member.hasPeerWork = message, true
	case KindPromise, KindAccepted, KindRefusal:
		member.receiveVote(now, p, message)
	case KindCommit:
		member.receiveCommit(message)
	}
}

// Advance returns the next deadline. It must also follow each change of a result of the Host.
func (member *Member) Advance(now fabric.Instant) fabric.Instant {
	for {
		deadline := member.advanceProposer(now)
		if !member.hasPeerWork || !member.servePeers(now) {
			return deadline
		}
	}
}

// servePeers answers the requests and sends the messages that need not wait, and reports whether there were any.
func (member *Member) servePeers(now fabric.Instant) (hasProgressed bool) {
	member.hasPeerWork = false
	for _, p := range member.peers {
		hasProgressed = member.answerRequests(now, p) || hasProgressed
		hasProgressed = member.flushOutbox(now, p) || hasProgressed
		isBlocked := p.isQueryDue || p.request != nil || len(p.outbox) > 0
		member.hasPeerWork = member.hasPeerWork || isBlocked
	}
	return hasProgressed
}

func (member *Member) enqueueMessage(p *peer, message *Message, position Position) {
	p.outbox = slices.DeleteFunc(p.outbox, func(unsent unsentMessage) bool { return unsent.Kind == message.Kind })
	p.outbox, member.hasPeerWork = append(p.outbox, unsentMessage{message, position}), true
}

func (member *Member) flushOutbox(now fabric.Instant, p *peer) (hasSent bool) {
	var looped []*Message
	count := len(p.outbox)
	p.outbox = slices.DeleteFunc(p.outbox, func(unsent unsentMessage) bool {
		if unsent.position != 0 && !member.host.IsStored(unsent.position) {
			return false
		}
		if p.id == member.id {
			looped = append(looped, unsent.Message)
			return true
		}
		return member.host.Send(p.id, unsent.Message)
	})
	hasSent = len(p.outbox) < count
	for _, message := range looped {
		member.Receive(now, member.id, message)
	}
	return hasSent
}
