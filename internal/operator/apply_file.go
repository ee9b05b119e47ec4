package operator

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/fabric"
)

// CompareFile returns how the file at path, on the machine of target, differs from its running configuration.
func (f *Fabric) CompareFile(ctx context.Context, target *Node, path string) (admin.ConfigResult, error) {
	return AskNode(ctx, f, target, admin.LoadConfig.Bind(admin.ConfigRequest{Path: path}))
}

// ApplyFile applies the file at path to target. A switch does not know of a concurrent removal of a rack's other link. So
// a working link of a rack with addresses is drained first, which at most one of two such commands achieves.
// Unless the file is applied, those drains end.
func (f *Fabric) ApplyFile(ctx context.Context, target *Node, path string) (outcome admin.ConfigResult, err error) {
	var racks, drainedRacks []fabric.RackID
	if target.Role == admin.RoleSwitch {
		if outcome, err = f.CompareFile(ctx, target, path); err == nil {
			racks, err = f.listRemovedLinks(ctx, target, outcome.Changes)
		}
		if err != nil {
			return outcome, err
		}
	}
	defer func() {
		if !outcome.IsApplied {
			err = errors.Join(err, f.undrainLinks(context.WithoutCancel(ctx), target, drainedRacks))
		}
	}()
	liveNodes := f
	if len(racks) > 0 {
		liveNodes = f.SurveyForQuery(ctx).withoutSilent(f)
	}
	for _, rack := range racks {
		addressCount, err := f.countAddresses(ctx, target, rack)
		if err != nil {
			return outcome, err
		} else if addressCount == 0 {
			continue
		}
		wasDrained, err := f.isDrained(ctx, target, rack)
		if err != nil {
			return outcome, err
		}
		if !wasDrained {
			drainedRacks = append(drainedRacks, rack)
		}
		if _, err := liveNodes.Drain(ctx, target, admin.DrainRequest{IsDrained: true, Rack: rack, IsTemporary: true}, f.Timeout); errors.Is(err, ErrRefused) {
			outcome.Refusal = fmt.Sprintf("rack %d has %d addresses and no other link: move or delete its VMs first", rack, addressCount)
			return outcome, nil
		} else if err != nil {
			return outcome, err
		}
	}
	return AskNode(ctx, f, target, admin.LoadConfig.Bind(admin.ConfigRequest{Path: path, ShouldApply: true}))
}

// listRemovedLinks returns the racks whose working link to the switch target is removed by changes. It
// returns none if target will refuse that anyway: if a change needs a restart, or target does not serve.
func (f *Fabric) listRemovedLinks(ctx context.Context, target *Node, changes []config.Change) (racks []fabric.RackID, _ error) {
	status, err := AskNode(ctx, f, target, (*admin.Client).GetStatus)
	if err != nil || !status.IsServing || slices.ContainsFunc(changes, func(change config.Change) bool { return change.NeedsRestart }) {
		return nil, err
	}
	links, err := f.listLinks(ctx, []*Node{target})
	for _, link := range links {
		if change := findLinkChange(changes, link.Rack); link.isWorking && change.From != "" && change.To == "" {
			racks = append(racks, link.Rack)
		}
	}
	return racks, err
}
