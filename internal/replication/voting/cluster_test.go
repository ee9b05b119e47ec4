package voting

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math/big"
	"math/rand/v2"
	"slices"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/vrf"
)

// cluster runs members over ordered sessions and disks that take their time. A writing call adds one record, whose sequence
// number identifies that planning of it. The result of any call is the number of its planning.
type cluster struct {
	now    fabric.Instant
	random *rand.Rand
	nodes  []*testNode
	// sessions has both directions of each open session.
	sessions map[[2]fabric.RouterID]*testSession
	// getDelay is the time that a message takes at least.
	getDelay  func(from, to fabric.RouterID) time.Duration
	plannings []planning
	calls     []*testCall
	// effects has each planning that is in some table, or whose result was returned. written is the set of those that have a record.
	effects   map[int]bool
	written   big.Int
	violation error
}

type planning struct {
	call *testCall
	// base is the set of the plannings whose records it saw.
	base *big.Int
}

type testCall struct {
	*Call
	origin    *testNode
	isWriting bool
	// predecessors is the set of the plannings that were in some table at its submission.
	predecessors *big.Int
	// effect is the number of the planning that took effect, or -1.
	effect    int
	isPending bool
}

type testSession struct {
	queue []testPacket
}

type testPacket struct {
	dueAt   fabric.Instant
	records *big.Int
	message []byte
}

type testDisk struct {
	table    *big.Int
	state    []byte
	position Position
}

type testNode struct {
	cluster *cluster
	id      fabric.RouterID
	members []fabric.RouterID
	member  *Member
	// memory is what the next commit writes, and commit the one in progress.
	memory, disk testDisk
	commit       *testDisk
}

func newCluster(seed uint64, nodeCount int) *cluster {
	c := &cluster{
		now: fabric.Instant(time.Second), random: rand.New(rand.NewPCG(seed, 0)), sessions: map[[2]fabric.RouterID]*testSession{}, effects: map[int]bool{},
		getDelay: func(_, _ fabric.RouterID) time.Duration { return 0 },
	}
	for index := range nodeCount {
		c.nodes = append(c.nodes, &testNode{cluster: c, id: fabric.RouterID(index + 1), disk: testDisk{table: new(big.Int)}})
	}
	return c
}

func (c *cluster) listIDs() (ids []fabric.RouterID) {
	for _, n := range c.nodes {
		ids = append(ids, n.id)
	}
	return ids
}

// restart loses the sessions, the calls and what is not on the disk.
func (n *testNode) restart() {
	c := n.cluster
	for _, other := range c.nodes {
		c.disconnect(n, other)
	}
	for _, call := range c.calls {
		call.isPending = call.isPending && call.origin != n
	}
	n.disk.position = 0
	n.memory, n.commit = n.disk, nil
	stored, _ := DecodeState(n.disk.state)
	n.member = NewMember(n, n.id, n.members, stored, c.random.Uint64())
}

func (c *cluster) disconnect(left, right *testNode) {
	delete(c.sessions, [2]fabric.RouterID{left.id, right.id})
	delete(c.sessions, [2]fabric.RouterID{right.id, left.id})
}

func (c *cluster) connect(left, right *testNode) {
	if left != right && !left.IsConnected(right.id) && slices.Contains(left.members, right.id) && slices.Contains(right.members, left.id) {
		c.sessions[[2]fabric.RouterID{left.id, right.id}], c.sessions[[2]fabric.RouterID{right.id, left.id}] = &testSession{}, &testSession{}
		left.member.OpenSession(right.id)
		right.member.OpenSession(left.id)
	}
}

func (n *testNode) setMembers(members []fabric.RouterID) {
	n.members = members
	for _, other := range n.cluster.nodes {
		if !slices.Contains(members, other.id) {
			n.cluster.disconnect(n, other)
		}
	}
	n.member.SetMembers(members)
}

func (n *testNode) IsReady() bool { return true }

func (n *testNode) IsConnected(id fabric.RouterID) bool {
	return n.cluster.sessions[[2]fabric.RouterID{n.id, id}] != nil
}

func (n *testNode) Send(id fabric.RouterID, message *Message) bool {
	n.sendPacket(id, message.Encode())
	return true
}

// sendPacket sends message, which may be nil, behind the records of the table.
func (n *testNode) sendPacket(id fabric.RouterID, message []byte) {
	if session := n.cluster.sessions[[2]fabric.RouterID{n.id, id}]; session != nil {
		session.queue = append(session.queue, testPacket{n.cluster.now.Add(n.cluster.getDelay(n.id, id)), n.memory.table, message})
	}
}

func (n *testNode) Save(state *State) Position {
	n.memory.state = state.Encode()
	n.memory.position++
	return n.memory.position
}

func (n *testNode) IsStored(position Position) bool { return position <= n.disk.position }

// advanceDisk starts a commit, or finishes it.
func (n *testNode) advanceDisk() {
	if n.commit == nil {
		n.commit = new(n.memory)
	} else {
		n.disk, n.commit = *n.commit, nil
	}
}

func (n *testNode) HasRecord(record *vrf.Record) bool {
	return n.memory.table.Bit(int(record.Sequence-1)) == 1
}

func addRecords(table *big.Int, records []*vrf.Record) *big.Int {
	table = new(big.Int).Set(table)
	for _, record := range records {
		table.SetBit(table, int(record.Sequence-1), 1)
	}
	return table
}

func (n *testNode) Plan(_ fabric.Instant, adopted []*vrf.Record, requests [][]byte) (records []*vrf.Record, results [][]byte) {
	c, base := n.cluster, addRecords(n.memory.table, adopted)
	for _, request := range requests {
		if len(request) == 0 {
			results = append(results, nil)
			continue
		}
		call := c.calls[binary.BigEndian.Uint32(request)]
		results, c.plannings = append(results, binary.BigEndian.AppendUint32(nil, uint32(len(c.plannings)))), append(c.plannings, planning{call, base})
		if call.isWriting {
			records = append(records, &vrf.Record{Key: vrf.GetNetworkKey(1), Sequence: fabric.Sequence(len(c.plannings))})
			base = addRecords(base, records[len(records)-1:])
		}
	}
	return records, results
}

func (n *testNode) Apply(records []*vrf.Record) {
	n.memory.table = addRecords(n.memory.table, records)
	for _, record := range records {
		n.cluster.checkEffect(int(record.Sequence - 1))
	}
}

func (n *testNode) submitCall(isWriting bool) *testCall {
	c := n.cluster
	call := &testCall{origin: n, isWriting: isWriting, predecessors: new(big.Int).Set(&c.written), effect: -1, isPending: true}
	call.Call, c.calls = n.member.Submit(binary.BigEndian.AppendUint32(nil, uint32(len(c.calls))), fabric.Never), append(c.calls, call)
	return call
}

// deliverPacket reports whether the session from sender had a packet that was due.
func (n *testNode) deliverPacket(sender fabric.RouterID) bool {
	c := n.cluster
	session := c.sessions[[2]fabric.RouterID{sender, n.id}]
	if session == nil || len(session.queue) == 0 || session.queue[0].dueAt > c.now {
		return false
	}
	packet := session.queue[0]
	session.queue, n.memory.table = session.queue[1:], new(big.Int).Or(n.memory.table, packet.records)
	if packet.message != nil {
		message, err := DecodeMessage(packet.message)
		if err != nil {
			panic(err)
		}
		n.member.Receive(c.now, sender, message)
	}
	return true
}

func (c *cluster) reportViolation(format string, arguments ...any) {
	if c.violation == nil {
		c.violation = fmt.Errorf(format, arguments...)
	}
}

func isSubset(subset, set *big.Int) bool { return new(big.Int).AndNot(subset, set).Sign() == 0 }

// checkEffect requires that the plannings with an effect form one sequence, which has each call once and respects real time.
func (c *cluster) checkEffect(number int) {
	if c.effects[number] {
		return
	}
	current := c.plannings[number]
	if current.call.effect >= 0 {
		c.reportViolation("one call took effect in the plannings %d and %d", current.call.effect, number)
	}
	if current.call.effect = number; current.call.isWriting {
		c.written.SetBit(&c.written, number, 1)
	}
	if !isSubset(current.call.predecessors, current.base) {
		c.reportViolation("planning %d lacks a record that preceded its call", number)
	}
	if !isSubset(current.base, &c.written) {
		c.reportViolation("planning %d saw a record that has not taken effect", number)
	}
	for _, other := range slices.Sorted(maps.Keys(c.effects)) {
		earlier := c.plannings[other]
		if current.call.isWriting && earlier.call.isWriting && current.base.Bit(other)+earlier.base.Bit(number) != 1 {
			c.reportViolation("neither of the plannings %d and %d saw the other", number, other)
		}
	}
	c.effects[number] = true
}

// checkResults returns the number of calls that are still pending.
func (c *cluster) checkResults() (pendingCount int) {
	for _, call := range c.calls {
		if call.isPending && call.IsDone {
			number := int(binary.BigEndian.Uint32(call.Result))
			if c.plannings[number].call != call || call.isWriting && call.origin.memory.table.Bit(number) == 0 {
				c.reportViolation("a call has the result of planning %d, which is another call's or not in the table", number)
			}
			c.checkEffect(number)
			call.isPending = false
		}
		if call.isPending {
			pendingCount++
		}
	}
	return pendingCount
}

// runWithoutFaults connects every pair and runs in steps of 5 ms, until isFinished or for timeout. It returns the time taken.
func (c *cluster) runWithoutFaults(timeout time.Duration, isFinished func() bool) time.Duration {
	startedAt := c.now
	for _, n := range c.nodes {
		for _, other := range c.nodes {
			c.connect(n, other)
		}
	}
	for ; !isFinished() && c.now.Sub(startedAt) < timeout; c.now = c.now.Add(5 * time.Millisecond) {
		for _, n := range c.nodes {
			for _, sender := range c.nodes {
				for n.deliverPacket(sender.id) {
					n.member.Advance(c.now)
				}
			}
			n.advanceDisk()
			n.member.Advance(c.now)
		}
	}
	return c.now.Sub(startedAt)
}
