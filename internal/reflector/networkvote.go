package reflector

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/core/vrf"
	"bilvane.example/evpn/internal/replication/durability"
	"bilvane.example/evpn/internal/replication/voting"
)

// maxVoteLength bounds the fragments of one voting.Message.
const maxVoteLength = 16 << 20

var errVoteTooLong = fmt.Errorf("a message of the vote exceeds %d bytes", maxVoteLength)

// networkVote is the voting.Host of a reflector.
type networkVote struct {
	reflector *Reflector
	member    *voting.Member
	// random draws the IDs of networks.
	random *rand.Rand
	// hasCaughtUp means that the table has had the networks of every connected reflector. An old disk votes no earlier.
	hasCaughtUp bool
	isReady     bool
	advancedAt  fabric.Instant
	// hasOwnStore means that the disk had votes at the start, so it was neither empty nor a backup.
	hasOwnStore bool
	// encoded is the encoding of message, which usually goes to every member.
	message *voting.Message
	encoded []byte
}

// networkRequest is the request of a voting.Call.
type networkRequest struct {
	vrf.Call
	// IgnoresReleases means that the call is forced, and has waited for the reachable nodes.
	IgnoresReleases bool `json:"ignores_releases,omitempty"`
}

// networkResult is the result of a voting.Call.
type networkResult struct {
	Code  api.ErrorCode `json:"code,omitempty"`
	Error string        `json:"error,omitempty"`
	// Key and Sequence are those of the record that expresses the call. They are zero without one.
	Key      vrf.Key         `json:"key,omitzero"`
	Sequence fabric.Sequence `json:"sequence,omitempty"`
	// Network is the network of Key, as the call has left it.
	Network vrf.Network `json:"network,omitzero"`
	// IsDeferred means that the call has had no effect, because some node may still route its VNI in a former network.
	IsDeferred bool `json:"deferred,omitempty"`
}

// RestoreVotes takes over node.StoreBatch.Votes from the disk. It precedes the first Advance.
func (r *Reflector) RestoreVotes(data []byte) {
	stored, err := voting.DecodeState(data)
	if err != nil && data != nil {
		r.logger.Warn("the stored votes are unreadable, so this reflector votes only once every other has answered", "error", err)
	}
	r.disk.RestoreVotes(data)
	r.networks.vote.hasOwnStore = data != nil
	r.networks.vote.start(r, stored)
}

func (vote *networkVote) start(r *Reflector, stored voting.State) {
	vote.reflector, vote.random = r, rand.New(rand.NewPCG(r.seed, uint64(r.config.RouterID)<<32))
	vote.member = voting.NewMember(vote, r.config.RouterID, r.listReflectors(), stored, r.seed)
}

// listReflectors returns this reflector and its mesh.
func (r *Reflector) listReflectors() []fabric.RouterID {
	ids := []fabric.RouterID{r.config.RouterID}
	for _, configured := range r.config.Mesh {
		ids = append(ids, configured.RouterID)
	}
	return ids
}

func (vote *networkVote) advance(now fabric.Instant) fabric.Instant {
	r := vote.reflector
	vote.hasCaughtUp = r.recovery.isServing && (vote.hasCaughtUp || r.networks.isSynchronized())
	vote.isReady, vote.advancedAt = vote.hasCaughtUp && !r.disk.IsFailing(now), now
	deadline := vote.member.Advance(now)
	vote.message, vote.encoded = nil, nil
	return deadline
}

func (vote *networkVote) receiveFragment(now fabric.Instant, p *peer, fragment *wire.NetworkVote) {
	p.networks.voteFragments = append(p.networks.voteFragments, fragment.Data...)
	data := p.networks.voteFragments
	if len(data) > maxVoteLength {
		vote.reflector.failPeer(now, p, errVoteTooLong)
		return
	}
	if !fragment.IsFinal {
		return
	}
	p.networks.voteFragments = nil
	if message, err := voting.DecodeMessage(data); err != nil {
		vote.reflector.failPeer(now, p, err)
	} else {
		vote.member.Receive(now, p.id, message)
	}
}

// IsReady implements voting.Host.
func (vote *networkVote) IsReady() bool { return vote.isReady }

// IsConnected implements voting.Host.
func (vote *networkVote) IsConnected(id fabric.RouterID) bool {
	n := vote.reflector.findNeighbor(id)
	return n != nil && n.session != nil && !n.session.isAbsent
}

// Send implements voting.Host.
func (vote *networkVote) Send(id fabric.RouterID, message *voting.Message) (isSent bool) {
	n := vote.reflector.findNeighbor(id)
	if n == nil || n.session == nil {
		return true
	}
	if !vote.reflector.networks.sendDefinitions(n.session) {
		return false
	}
	if vote.message != message {
		vote.message, vote.encoded = message, message.Encode()
	}
	n.session.Send(&wire.NetworkVote{Data: vote.encoded, IsFinal: true})
	return true
}

// Save implements voting.Host.
func (vote *networkVote) Save(state *voting.State) voting.Position {
	return voting.Position(vote.reflector.disk.RecordVotes(state.Encode()))
}

// IsStored implements voting.Host.
func (vote *networkVote) IsStored(position voting.Position) bool {
	return vote.reflector.disk.AreNetworksStored(durability.Position(position))
}

// HasRecord implements voting.Host.
func (vote *networkVote) HasRecord(record *vrf.Record) bool {
	current := vote.reflector.networks.table.Get(record.Key)
	return current != nil && !record.Supersedes(current)
}

// Apply implements voting.Host.
func (vote *networkVote) Apply(records []*vrf.Record) {
	for _, record := range records {
		vote.reflector.networks.applyRecord(record)
	}
}

// Plan implements voting.Host.
func (vote *networkVote) Plan(now fabric.Instant, adopted []*vrf.Record, requests [][]byte) (records []*vrf.Record, results [][]byte) {
	trial := vote.reflector.networks.table.BeginTrial()
	defer trial.Rollback()
	trial.Merge(adopted)
	for _, request := range requests {
		planned, result, err := vote.planRequest(vote.reflector.clock.Read(now), request)
		if err != nil {
			result = networkResult{Code: api.GetErrorCode(err), Error: err.Error()}
		}
		trial.Merge(planned)
		records, results = append(records, planned...), append(results, encodeJSON(result))
	}
	return records, results
}

func (vote *networkVote) planRequest(at fabric.Timestamp, data []byte) (records []*vrf.Record, result networkResult, err error) {
	table, request := &vote.reflector.networks.table, networkRequest{}
	if err := json.Unmarshal(data, &request); err != nil {
		return nil, result, errors.New("the call was canceled, or is unreadable")
	}
	record, err := table.PlanCall(at, &request.Call, vote.random.Uint64)
	if record == nil {
		return nil, result, err
	}
	id := vrf.NetworkID(record.Owner)
	result.Key, result.Sequence = record.Key, record.Sequence
	if network, isNetwork := record.Value.(*vrf.Network); isNetwork {
		result.Network = *network
	} else {
		result.Network = *table.GetNetwork(id)
	}
	if record == table.Get(record.Key) {
		return nil, result, nil
	}
	isUnconfirmed := func(removal *vrf.Record) bool { return !table.IsConfirmed(removal) }
	isClaim := !record.IsWithdrawn() && table.GetValue(record.Key) == nil
	if result.IsDeferred = isClaim && !request.IgnoresReleases && slices.ContainsFunc(table.ListReleases(request.VNI, id), isUnconfirmed); result.IsDeferred {
		return nil, result, nil
	}
	return table.AddConsequences(record), result, nil
}

// encodeJSON takes a type that encoding/json cannot refuse.
func encodeJSON[Value networkRequest | networkResult](value Value) []byte {
	data, _ := json.Marshal(value)
	return data
}

// listFailingDisks returns the connected reflectors that cannot store a vote.
func (vote *networkVote) listFailingDisks() (ids []fabric.RouterID) {
	for _, p := range vote.reflector.mesh {
		if !p.isClosed && p.status.IsDiskFailing {
			ids = append(ids, p.id)
		}
	}
	return ids
}

// describeObstacle returns why a call has no result yet.
func (vote *networkVote) describeObstacle() string {
	describeNodes := vote.reflector.networks.removals.describeNodes
	switch member := vote.member; {
	case !member.GetState().IsVoter && len(member.ListUnconfirmed()) > 0:
		return fmt.Sprintf("after a first start, the loss of a disk or a change of the mesh, every reflector must store the same mesh, and %s has not: "+
			"start it, apply the configuration to it, or retire it", describeNodes(member.ListUnconfirmed()))
	case !vote.hasCaughtUp:
		return "the reflector is catching up"
	case !vote.isReady:
		return "the reflector's disk is failing"
	case !member.HasConnectedQuorum():
		return fmt.Sprintf("a call needs a quorum of the reflectors, and %s is out of reach", describeNodes(member.ListDisconnected()))
	case len(vote.listFailingDisks()) > 0:
		return fmt.Sprintf("a call needs a quorum of the reflectors, and the disk of %s is failing", describeNodes(vote.listFailingDisks()))
	case len(member.ListUnanswered()) > 0:
		return fmt.Sprintf("a call needs a quorum of the reflectors, and %s has not voted: see their status", describeNodes(member.ListUnanswered()))
	}
	return "no quorum of the reflectors has stored the call"
}
