package voting

import (
	"slices"
	"testing"

	"bilvane.example/evpn/api/fabric"
)

// These conditions matter only in histories that random schedules rarely reach.

// takeKinds returns the kinds of the messages that sender has sent to receiver, after commitCount commits, and drops them.
func takeKinds(t *testing.T, sender, receiver *testNode, commitCount int) (kinds []Kind) {
	t.Helper()
	c := sender.cluster
	sender.member.Advance(c.now)
	for range 2 * commitCount {
		sender.advanceDisk()
		sender.member.Advance(c.now)
	}
	session := c.sessions[[2]fabric.RouterID{sender.id, receiver.id}]
	for _, packet := range session.queue {
		message, err := DecodeMessage(packet.message)
		if err != nil {
			t.Fatal(err)
		}
		kinds = append(kinds, message.Kind)
	}
	session.queue = nil
	return kinds
}

func checkKinds(t *testing.T, event string, actual []Kind, expected ...Kind) {
	t.Helper()
	if !slices.Equal(actual, expected) {
		t.Errorf("the messages after %s have the kinds %v, expected %v", event, actual, expected)
	}
}

func TestBallotIsPromisedOnce(t *testing.T) {
	c := newRegionalCluster(3)
	proposer, acceptor := c.nodes[0], c.nodes[1]
	prepare := &Message{Kind: KindPrepare, Members: c.listIDs(), Ballot: Ballot{1, proposer.id}}
	acceptor.member.Receive(c.now, proposer.id, prepare)
	checkKinds(t, "the first request", takeKinds(t, acceptor, proposer, 2), KindPromise)
	acceptor.member.Receive(c.now, proposer.id, prepare)
	checkKinds(t, "the request of the restarted proposer", takeKinds(t, acceptor, proposer, 2), KindRefusal)
}

func TestNoVoteInAnotherMemberSet(t *testing.T) {
	c := newRegionalCluster(3)
	asker, answerer, members := c.nodes[0], c.nodes[1], []fabric.RouterID{1, 2}
	answerer.member.Receive(c.now, asker.id, &Message{Kind: KindQuery, Members: members, Ballot: Ballot{Number: 2}})
	answerer.member.Receive(c.now, asker.id, &Message{Kind: KindPrepare, Members: members, Ballot: Ballot{1, asker.id}})
	checkKinds(t, "the requests of another set", takeKinds(t, answerer, asker, 2))
	answerer.setMembers(members)
	checkKinds(t, "the change to that set", takeKinds(t, answerer, asker, 2), KindQuery, KindState)
	answerer.member.Receive(c.now, asker.id, &Message{Kind: KindState, Members: members, Ballot: Ballot{Number: 2}})
	checkKinds(t, "the last member has shown it", takeKinds(t, answerer, asker, 2), KindPromise)
}

func TestStateIsShownAfterItsCommitAndInItsSession(t *testing.T) {
	c := newRegionalCluster(3)
	asker, answerer := c.nodes[0], c.nodes[1]
	query := &Message{Kind: KindQuery, Members: c.listIDs(), Ballot: Ballot{Number: 1}}
	answerer.member.Receive(c.now, asker.id, query)
	checkKinds(t, "the query", takeKinds(t, answerer, asker, 0))
	checkKinds(t, "the commit", takeKinds(t, answerer, asker, 2), KindState)
	answerer.member.Receive(c.now, asker.id, query)
	answerer.member.Advance(c.now)
	c.disconnect(asker, answerer)
	c.connect(asker, answerer)
	checkKinds(t, "a commit in the next session", takeKinds(t, answerer, asker, 2))
}

func TestStateOfAnEarlierQueryIsIgnored(t *testing.T) {
	c := newRegionalCluster(2)
	member := c.nodes[0].member
	member.SetMembers([]fabric.RouterID{1})
	member.SetMembers(c.listIDs())
	member.Receive(c.now, 2, &Message{Kind: KindState, Members: c.listIDs(), Ballot: Ballot{Number: 1}})
	if unconfirmed := member.ListUnconfirmed(); !slices.Contains(unconfirmed, 2) {
		t.Errorf("the unconfirmed members are %v, expected member 2 among them", unconfirmed)
	}
}
