package sim

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/lab/scenario"
	"bilvane.example/evpn/internal/lab/topology"
)

// recordingMachine keeps its inputs.
type recordingMachine struct {
	deadline                                                fabric.Instant
	stream                                                  []byte
	datagramCount, connectCount, disconnectCount, readCount int
}

func (m *recordingMachine) HandleDatagram(fabric.Instant, node.Channel, fabric.Endpoint, []byte) {
	m.datagramCount++
}

func (m *recordingMachine) HandleConnect(fabric.Instant, node.ConnectionID, fabric.Endpoint) {
	m.connectCount++
}

func (m *recordingMachine) HandleStream(_ fabric.Instant, _ node.ConnectionID, data []byte) {
	m.stream, m.readCount = append(m.stream, data...), m.readCount+1
}

func (m *recordingMachine) HandleDisconnect(fabric.Instant, node.ConnectionID) { m.disconnectCount++ }

func (m *recordingMachine) Advance(now fabric.Instant) fabric.Instant {
	if now >= m.deadline {
		return fabric.Never
	}
	return m.deadline
}

// processPair is two reflector processes that run a recordingMachine.
type processPair struct {
	*world
	client, server               *process
	clientMachine, serverMachine recordingMachine
}

func newProcessPair() *processPair {
	pair := &processPair{world: newWorld(topology.Build(scenario.NewBuiltIn(), topology.DefaultBasePort), 1)}
	pair.client = &process{world: pair.world, node: &pair.layout.Nodes[0], machine: &pair.clientMachine}
	pair.server = &process{world: pair.world, node: &pair.layout.Nodes[1], machine: &pair.serverMachine}
	pair.hosts[0].process, pair.hosts[1].process = pair.client, pair.server
	return pair
}

func (pair *processPair) runOneSecond() {
	pair.client.wakeUp(pair.now)
	pair.runUntil(pair.now.Add(time.Second))
}

func TestPausedProcessAcceptsAndBuffers(t *testing.T) {
	pair := newProcessPair()
	pair.pauseNode(pair.server.node.ID)
	id := pair.client.Dial(pair.server.node.Endpoint)
	sent := bytes.Repeat([]byte("0123456"), pair.jitter.streamBufferSize)
	pair.client.Write(id, sent)
	for range 2 * pair.jitter.socketCapacity {
		pair.client.Send(node.DataChannel, pair.server.node.Endpoint, []byte{1})
	}
	pair.runOneSecond()
	if backlog := pair.client.GetBacklog(id); pair.clientMachine.connectCount != 1 || pair.serverMachine.connectCount != 0 ||
		backlog != len(sent)-pair.jitter.streamBufferSize {
		t.Fatalf("during the pause: %d and %d connects, backlog %d", pair.clientMachine.connectCount, pair.serverMachine.connectCount, backlog)
	}
	pair.resumeNode(pair.server.node.ID)
	pair.runOneSecond()
	if received := &pair.serverMachine; !slices.Equal(received.stream, sent) || received.readCount < 7 || received.datagramCount != pair.jitter.socketCapacity {
		t.Errorf("received %d of %d bytes in %d reads, and %d datagrams", len(received.stream), len(sent), received.readCount, received.datagramCount)
	}
}

func TestKillResetsAndRefusesConnections(t *testing.T) {
	pair := newProcessPair()
	pair.client.Dial(pair.server.node.Endpoint)
	pair.runOneSecond()
	pair.killNode(pair.server.node.ID)
	pair.client.Dial(pair.server.node.Endpoint)
	pair.runOneSecond()
	if machine := &pair.clientMachine; machine.connectCount != 1 || machine.disconnectCount != 2 {
		t.Errorf("%d connects and %d disconnects, expected 1 and 2", machine.connectCount, machine.disconnectCount)
	}
}

func TestLivenessDatagramWaitsForDeadline(t *testing.T) {
	pair := newProcessPair()
	pair.serverMachine.deadline = pair.now.Add(1500 * time.Millisecond)
	pair.server.wakeUp(pair.now)
	pair.runUntil(pair.now.Add(100 * time.Millisecond))
	pair.client.Send(node.LivenessChannel, pair.server.node.Endpoint, []byte{1})
	for expectedCount := range 2 {
		if pair.runOneSecond(); pair.serverMachine.datagramCount != expectedCount {
			t.Fatalf("%d datagrams at %v, expected %d", pair.serverMachine.datagramCount, pair.now, expectedCount)
		}
	}
}
