package linkstate

import (
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
)

// sessionState is what one reflector's record says about another reflector.
type sessionState uint8

const (
	absent sessionState = iota
	lagging
	prompt
)

// graph is the adjacency matrix of the reflectors, so that a search of a full mesh costs no lookup per session.
type graph struct {
	records []*wire.Adjacency
	// states[i*len(records)+j] is what records[i] says about the reflector of records[j].
	states []sessionState
}

// newGraph requires records in ascending order of their reflectors.
func newGraph(records []*wire.Adjacency) graph {
	g := graph{records: records, states: make([]sessionState, len(records)*len(records))}
	for row, record := range records {
		column := 0
		for _, other := range record.Reflectors {
			for column < len(records) && records[column].Reflector < other {
				column++
			}
			if column == len(records) || records[column].Reflector != other {
				continue
			}
			state := prompt
			if fabric.ContainsSorted(record.Lagging, other) {
				state = lagging
			}
			g.states[row*len(records)+column] = state
		}
	}
	return g
}

// findComponent returns the records that start is connected to, and the number of their directed edges. An edge
// needs both ends' records, and a state above excluded at the end that is nearer to start.
func (g graph) findComponent(start fabric.RouterID, excluded sessionState) (members []*wire.Adjacency, edgeCount int) {
	count := len(g.records)
	queue := append(make([]int, 0, count), slices.IndexFunc(g.records, func(record *wire.Adjacency) bool { return record.Reflector == start }))
	isQueued := make([]bool, count)
	isQueued[queue[0]] = true
	for index := 0; index < len(queue); index++ {
		row := queue[index]
		members = append(members, g.records[row])
		for column, state := range g.states[row*count:][:count] {
			if state <= excluded || g.states[column*count+row] == absent {
				continue
			}
			if edgeCount++; !isQueued[column] {
				queue, isQueued[column] = append(queue, column), true
			}
		}
	}
	return members, edgeCount
}
