package voting

import (
	"flag"
	"math/big"
	"reflect"
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/vrf"
)

var scheduleCount = flag.Int("schedules", 1500, "number of random schedules")

// schedule draws the faults of one cluster. The member set changes between small and large, which has every node.
type schedule struct {
	*cluster
	small, large, target []fabric.RouterID
	// isReversible means that the nodes outside small are no quorum of large. Otherwise their removal is an override of the quorum.
	isReversible bool
	// isRefilling means that a node has lost its disk, and that some node is not a voter since.
	isRefilling bool
	// faultWeight is the number of faults per 1,000 steps.
	faultWeight int
	// stalledDisk and stalledReceiver are a node, or zero.
	stalledDisk, stalledReceiver fabric.RouterID
}

func newSchedule(seed uint64) *schedule {
	s := &schedule{cluster: newCluster(seed, 1+int(seed%5))}
	s.large, s.small, s.faultWeight = s.listIDs(), s.listIDs(), 5<<s.random.IntN(4)
	s.random.Shuffle(len(s.small), func(left, right int) { s.small[left], s.small[right] = s.small[right], s.small[left] })
	if s.random.IntN(2) == 0 {
		s.small = s.small[:1+s.random.IntN(len(s.small))]
	}
	s.target, s.isReversible = s.small, !IsQuorum(s.large, func(id fabric.RouterID) bool { return !slices.Contains(s.small, id) })
	for _, n := range s.nodes {
		n.members = s.getMembers(n, s.small)
		n.restart()
	}
	return s
}

// getMembers returns the configuration of n. One that is not in set has not been added yet, or runs on after its removal.
func (s *schedule) getMembers(n *testNode, set []fabric.RouterID) []fabric.RouterID {
	if slices.Contains(set, n.id) {
		return set
	}
	return s.large
}

// isStable reports whether the disk of each node of target has it as a voter of that set.
func (s *schedule) isStable() bool {
	return !slices.ContainsFunc(s.target, func(id fabric.RouterID) bool {
		n := s.nodes[id-1]
		stored, _ := DecodeState(n.disk.state)
		return !stored.IsVoter || !n.member.state.IsVoter || len(stored.Members) != len(s.target) || len(n.members) != len(s.target)
	})
}

func (s *schedule) injectFault(n, other *testNode) {
	s.isRefilling = s.isRefilling && !s.isStable()
	switch draw := s.random.IntN(12); {
	case draw < 4:
		s.disconnect(n, other)
	case draw < 6:
		n.restart()
	case draw < 8 && s.isStable() && len(s.target) > 1 && (len(s.small) > 1 || !s.isReversible):
		// What a single member has accepted is on one disk, until a round of the larger set.
		n.disk, s.isRefilling = testDisk{table: new(big.Int)}, true
		n.restart()
	case draw == 8 && len(s.calls) > 0:
		call := s.calls[len(s.calls)-1-s.random.IntN(min(4, len(s.calls)))]
		call.Cancel()
		call.isPending = false
	case s.isRefilling:
	case draw == 9 && s.isReversible && len(s.target) == len(s.large):
		s.target = s.small
	case draw == 9 || draw == 10 && !s.isReversible:
		s.target = s.large
	case draw >= 10 && s.isReversible:
		// A restart with an outdated file.
		n.members = s.getMembers(n, [][]fabric.RouterID{s.small, s.large}[draw-10])
		n.restart()
	}
}

func (s *schedule) runStep() {
	n, other := s.nodes[s.random.IntN(len(s.nodes))], s.nodes[s.random.IntN(len(s.nodes))]
	switch draw := s.random.IntN(1000); {
	case draw < s.faultWeight:
		s.injectFault(n, other)
	case draw < 60:
		if members := s.getMembers(n, s.target); !slices.Equal(members, n.members) {
			n.setMembers(members)
		}
	case draw < 80:
		n.submitCall(draw < 75)
	case draw < 85:
		n.sendPacket(other.id, nil)
	case draw < 110:
		s.now = s.now.Add(time.Duration(s.random.Int64N(int64(time.Second))))
	case draw < 114:
		s.stalledDisk, s.stalledReceiver = n.id*fabric.RouterID(draw%2), other.id*fabric.RouterID(draw/2%2)
	case draw < 200:
		s.connect(n, other)
	case draw < 450:
		if n.id != s.stalledDisk {
			n.advanceDisk()
		}
	case n.id != s.stalledReceiver:
		n.deliverPacket(other.id)
	}
	// The driver may deliver several messages before it calls Advance.
	if s.random.IntN(4) > 0 {
		n.member.Advance(s.now)
	}
	s.checkResults()
}

func TestRandomSchedulesAreLinearizable(t *testing.T) {
	t.Parallel()
	effectCount, count := 0, *scheduleCount
	if testing.Short() {
		count /= 10
	}
	for seed := range uint64(count) {
		s := newSchedule(seed)
		for range 3000 {
			s.runStep()
		}
		effectCount += len(s.effects)
		for _, n := range s.nodes {
			n.setMembers(s.large)
		}
		s.nodes[0].submitCall(true)
		s.runWithoutFaults(time.Minute, func() bool { return s.checkResults() == 0 })
		if pendingCount := s.checkResults(); s.violation != nil || pendingCount > 0 {
			t.Fatalf("seed %d, members %v to %v: violation %v, and %d calls are pending after the faults", seed, s.small, s.large, s.violation, pendingCount)
		}
	}
	if t.Logf("%d calls took effect during the faults", effectCount); effectCount < 10*count {
		t.Errorf("expected at least %d", 10*count)
	}
}

// newRegionalCluster has voters in 6 regions along a line, whose ends are 150 ms of round trip apart.
func newRegionalCluster(nodeCount int) *cluster {
	c := newCluster(1, nodeCount)
	c.getDelay = func(from, to fabric.RouterID) time.Duration {
		return (time.Duration(int(from-1)%6-int(to-1)%6) * 15 * time.Millisecond).Abs()
	}
	for _, n := range c.nodes {
		n.members = c.listIDs()
		n.restart()
	}
	c.runWithoutFaults(time.Second, func() bool { return false })
	return c
}

func TestConcurrentCallsShareRounds(t *testing.T) {
	t.Parallel()
	for _, originCount := range []int{1, 6, 48} {
		c := newRegionalCluster(48)
		for index := range 1000 {
			c.nodes[index%originCount].submitCall(true)
		}
		duration := c.runWithoutFaults(time.Minute, func() bool { return c.checkResults() == 0 })
		if t.Logf("1,000 calls at %d of 48 members took %v of simulated time", originCount, duration); c.violation != nil || duration > 5*time.Second {
			t.Errorf("violation %v; expected none, and at most 5 s", c.violation)
		}
	}
}

func TestBusyMajorityDoesNotStarveDistantMember(t *testing.T) {
	t.Parallel()
	c := newRegionalCluster(3)
	c.getDelay = func(from, to fabric.RouterID) time.Duration {
		return time.Duration(max(from, to)/3) * 75 * time.Millisecond
	}
	var distant *testCall
	startedAt := c.now
	duration := c.runWithoutFaults(10*time.Second, func() bool {
		if c.nodes[0].submitCall(false); distant == nil && c.now.Sub(startedAt) > time.Second {
			distant = c.nodes[2].submitCall(true)
		}
		return distant != nil && distant.IsDone
	})
	if duration > 2*time.Second {
		t.Errorf("the call of the distant member took %v of simulated time, expected at most 1 s", duration-time.Second)
	}
}

func TestProposalOfDeadProposerIsResolved(t *testing.T) {
	t.Parallel()
	c := newRegionalCluster(3)
	c.nodes[0].submitCall(true)
	c.runWithoutFaults(time.Second, func() bool { return len(c.nodes[1].member.state.Accepted.Records) > 0 })
	c.nodes[0].members = []fabric.RouterID{1, 9}
	c.nodes[0].restart()
	c.runWithoutFaults(3*time.Second, func() bool { return false })
	if c.nodes[1].memory.table.Sign() == 0 || c.nodes[2].memory.table.Sign() == 0 {
		t.Error("the tables lack the accepted record, although no further call was needed")
	}
}

func TestPausedMemberDoesNotOfferExpiredCall(t *testing.T) {
	t.Parallel()
	c := newRegionalCluster(3)
	expired := c.nodes[0].submitCall(true)
	expired.expiresAt, c.now = c.now.Add(time.Second), c.now.Add(time.Minute)
	later := c.nodes[0].submitCall(true)
	if c.runWithoutFaults(time.Second, func() bool { return later.IsDone }); !later.IsDone || expired.IsDone || expired.effect >= 0 {
		t.Errorf("the later call is done: %v, and the expired one has the effect %d, expected true and none", later.IsDone, expired.effect)
	}
}

func TestQuorums(t *testing.T) {
	for _, test := range []struct {
		members, voters []fabric.RouterID
		expected        bool
	}{
		{[]fabric.RouterID{1}, []fabric.RouterID{1}, true},
		{[]fabric.RouterID{1, 2}, []fabric.RouterID{1}, false},
		{[]fabric.RouterID{1, 2, 3}, []fabric.RouterID{2, 3}, true},
		{[]fabric.RouterID{1, 2, 3, 4}, []fabric.RouterID{1, 4}, true},
		{[]fabric.RouterID{1, 2, 3, 4}, []fabric.RouterID{2, 3}, false},
	} {
		if actual := IsQuorum(test.members, func(id fabric.RouterID) bool { return slices.Contains(test.voters, id) }); actual != test.expected {
			t.Errorf("IsQuorum of %+v is %v", test, actual)
		}
	}
}

func FuzzDecode(f *testing.F) {
	proposal := Proposal{
		Ballot: Ballot{7, 2}, Records: []*vrf.Record{{Key: vrf.GetNetworkKey(1), Sequence: 5, Value: &vrf.Network{Name: "blue", VNI: 9001}}},
		Receipts: []Receipt{{Origin: 3, BatchID: Ballot{6, 1}, Results: [][]byte{{1}, nil}}},
	}
	f.Add((&Message{Kind: KindPromise, Members: []fabric.RouterID{1, 2, 3}, Ballot: Ballot{8, 1}, Proposal: proposal, Batch: Batch{Ballot{8, 1}, [][]byte{{2}}}}).Encode())
	f.Add((&State{Members: []fabric.RouterID{1, 2, 3}, IsVoter: true, Promised: Ballot{8, 1}, Accepted: proposal}).Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if message, err := DecodeMessage(data); err == nil {
			if decoded, err := DecodeMessage(message.Encode()); !reflect.DeepEqual(decoded, message) {
				t.Errorf("message %+v was decoded as %+v, with %v", message, decoded, err)
			}
		}
		if state, err := DecodeState(data); err == nil {
			if decoded, err := DecodeState(state.Encode()); !reflect.DeepEqual(decoded, state) {
				t.Errorf("state %+v was decoded as %+v, with %v", state, decoded, err)
			}
		}
	})
}
