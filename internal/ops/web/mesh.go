package web

import (
	"slices"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/ops/operator"
)

// partition is a set of reflectors that reach each other, directly or through others.
type partition struct {
	// reflectors holds those that answer and serve. It is never empty.
	reflectors []*observedNode
	// switches holds those with a session to one of reflectors.
	switches map[fabric.RouterID]bool
}

// mesh is what the reflectors report of their sessions.
type mesh struct {
	partitions []*partition
	// isConnected holds the routers with which a reflector has a working session.
	isConnected map[fabric.RouterID]bool
}

// buildMesh takes the answer of each of candidates in sessions. It ignores those that are no reflectors.
func buildMesh(routers map[fabric.RouterID]*observedNode, candidates []*operator.Node, sessions []operator.Answer[[]api.PeerInfo]) mesh {
	result := mesh{isConnected: map[fabric.RouterID]bool{}}
	parents := map[fabric.RouterID]fabric.RouterID{}
	findRoot := func(id fabric.RouterID) fabric.RouterID {
		for parents[id] != 0 {
			id = parents[id]
		}
		return id
	}
	var serving []*observedNode
	switches := map[*observedNode][]fabric.RouterID{}
	for index, answer := range sessions {
		member := routers[candidates[index].RouterID]
		if answer.Error != "" || member == nil || member.Role != api.RoleReflector {
			continue
		}
		if member.status.IsServing {
			serving = append(serving, member)
		}
		for _, peer := range slices.DeleteFunc(answer.Result, func(peer api.PeerInfo) bool { return !peer.IsConnected() }) {
			result.isConnected[peer.RouterID] = true
			if peer.Role == string(api.RoleSwitch) {
				switches[member] = append(switches[member], peer.RouterID)
			} else if root, peerRoot := findRoot(member.RouterID), findRoot(peer.RouterID); peer.Role == string(api.RoleReflector) && root != peerRoot {
				parents[peerRoot] = root
			}
		}
	}
	byRoot := map[fabric.RouterID]*partition{}
	for _, member := range serving {
		root := findRoot(member.RouterID)
		if byRoot[root] == nil {
			byRoot[root] = &partition{switches: map[fabric.RouterID]bool{}}
			result.partitions = append(result.partitions, byRoot[root])
		}
		byRoot[root].reflectors = append(byRoot[root].reflectors, member)
		for _, id := range switches[member] {
			byRoot[root].switches[id] = true
		}
	}
	return result
}
