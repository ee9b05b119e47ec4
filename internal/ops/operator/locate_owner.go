package operator

import (
	"context"
	"fmt"
	"slices"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/client"
)

// ownerView holds the records to which one node resolves an IP.
type ownerView struct {
	node   *Node
	owners []fabric.Address
	// answer is the node's version of the record that is being located.
	answer *Answer[*api.AddressInfo]
}

func (view *ownerView) hasOwner(mac fabric.MAC) bool {
	return slices.ContainsFunc(view.owners, func(owner fabric.Address) bool { return owner.MAC == mac })
}

// replaceRecord changes the answer to the node's owner of the IP, or to no record, unless the node resolves the IP to mac.
func (view *ownerView) replaceRecord(mac fabric.MAC) {
	switch record := view.answer.Result; {
	case view.hasOwner(mac):
	case len(view.owners) > 0:
		view.answer.Result = &api.AddressInfo{Address: view.owners[0]}
	case record != nil && !record.IsWithdrawn():
		// A tombstone has no IP, so only a live record is expected to match.
		view.answer.Result = nil
	}
}

// askOwners resolves the IP of filter on each node that has no error in answers. It stores a new error in answers.
func (f *Fabric) askOwners(ctx context.Context, answers []Answer[*api.AddressInfo], filter api.AddressFilter) (views []ownerView) {
	nodesByName := map[string]*Node{}
	for _, member := range f.Nodes {
		nodesByName[member.Name] = member
	}
	var targets []*Node
	var answerIndexes []int
	for index, answer := range answers {
		if answer.Error == "" {
			targets, answerIndexes = append(targets, nodesByName[answer.Node]), append(answerIndexes, index)
		}
	}
	results, _ := AskNodes(ctx, f, targets, client.Bind(api.ListAddresses, filter))
	for index, result := range results {
		if answer := &answers[answerIndexes[index]]; result.Error != "" {
			answer.Result, answer.Error = nil, result.Error
		} else {
			views = append(views, ownerView{node: targets[index], owners: result.Result, answer: answer})
		}
	}
	return views
}

// findNewerOwner returns the view with the newest binding of the IP in filter if its owner is not mac, and otherwise nil.
// Of equal bindings it takes the last, since views ends with the reflectors.
func (f *Fabric) findNewerOwner(ctx context.Context, views []ownerView, filter api.AddressFilter, mac fabric.MAC) *ownerView {
	if !slices.ContainsFunc(views, func(view ownerView) bool { return !view.hasOwner(mac) }) {
		return nil
	}
	targets := make([]*Node, len(views))
	for index := range views {
		targets[index] = views[index].node
	}
	// A node that fails here still has its owner compared.
	results, _ := AskNodes(ctx, f, targets, client.Bind(api.ListBindings, filter))
	var newest *ownerView
	var newestBinding *fabric.Binding
	for index, result := range results {
		if len(result.Result) > 0 && (newest == nil || !newestBinding.Supersedes(&result.Result[0])) {
			newest, newestBinding = &views[index], &result.Result[0]
		}
	}
	if newest == nil || len(newest.owners) == 0 || newest.hasOwner(mac) {
		return nil
	}
	return newest
}

// hasIP reports whether location is live, and has ip in its record or, on a node of views, in a binding.
func (location *Location) hasIP(ip fabric.IP, views []ownerView) bool {
	isBound := func(owner fabric.Address) bool { return owner.MAC == location.MAC && owner.IP.ToIP() != ip }
	return !location.IsWithdrawn() &&
		(location.IP.ToIP() == ip || slices.ContainsFunc(views, func(view ownerView) bool { return slices.ContainsFunc(view.owners, isBound) }))
}

// newReleasedIPError names the nodes of views that still resolve ip to the MAC of location.
func newReleasedIPError(location *Location, ip fabric.IP, views []ownerView) error {
	var staleNames []string
	for _, view := range views {
		if view.hasOwner(location.MAC) {
			staleNames = append(staleNames, view.node.Name)
		}
	}
	return fmt.Errorf("address %v %w in VNI %d: %v has released it; nodes with a stale record: %s", ip, ErrNotFound, location.VNI, location.MAC, JoinNames(staleNames))
}

// findLiveOwner returns the result of findNewestRecord for the first owner in views that still has ip, or nil.
// It skips formerMAC. A VM's first IP has no binding, so findNewerOwner misses its reuse.
func (f *Fabric) findLiveOwner(ctx context.Context, views []ownerView, ip fabric.IP, formerMAC fabric.MAC, isExhaustive bool) (*Location, []Answer[*api.AddressInfo]) {
	isChecked := map[fabric.MAC]bool{formerMAC: true}
	// The reflectors are last in views, and only they have the changes.
	for _, view := range slices.Backward(views) {
		for _, owner := range view.owners {
			if isChecked[owner.MAC] {
				continue
			}
			isChecked[owner.MAC] = true
			if location, answers, err := f.findNewestRecord(ctx, view.node, owner, isExhaustive); err == nil && location.hasIP(ip, views) {
				return &location, answers
			}
		}
	}
	return nil, nil
}
