package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/client"
)

// ErrRefused is in the error of a change that would harm the fabric.
var ErrRefused = errors.New("refused")

// Duplicate is an address that is alive in several racks.
type Duplicate struct {
	fabric.Key
	Racks []fabric.RackID `json:"racks"`
	// ReclaimCount is the highest count on any switch.
	ReclaimCount int `json:"reclaims"`
	// KeptRack is zero unless the address is frozen.
	KeptRack fabric.RackID `json:"frozen_at_rack"`
	// Switches lists the switches that report it.
	Switches []string `json:"switches"`
}

// ListDuplicates asks every switch, since no other node detects duplicates. With an error the list
// holds what the other switches answered, and is nil if none did.
func (f *Fabric) ListDuplicates(ctx context.Context) ([]Duplicate, error) {
	answers, _ := AskNodes(ctx, f, f.ListNodes(api.RoleSwitch, ""), client.Bind(api.ListDuplicates, api.Empty{}))
	if err := RequireAnyAnswer(answers); err != nil {
		return nil, err
	}
	duplicates, indexes := []Duplicate{}, map[fabric.Key]int{}
	for _, answer := range answers {
		for _, reported := range answer.Result {
			if _, isListed := indexes[reported.Key]; !isListed {
				indexes[reported.Key], duplicates = len(duplicates), append(duplicates, Duplicate{Key: reported.Key})
			}
			merged := &duplicates[indexes[reported.Key]]
			merged.Racks = slices.Compact(slices.Sorted(slices.Values(append(merged.Racks, reported.Rack, reported.OtherRack))))
			merged.ReclaimCount, merged.Switches = max(merged.ReclaimCount, reported.ReclaimCount), slices.Compact(append(merged.Switches, answer.Node))
			if reported.IsFrozen {
				merged.KeptRack = reported.OtherRack
			}
		}
	}
	slices.SortFunc(duplicates, func(left, right Duplicate) int { return left.Compare(right.Key) })
	return duplicates, DescribeUnanswered(answers)
}

// FreezeDuplicate makes keptRack the only rack that advertises the duplicate key, or clears it if
// keptRack is fabric.NoRack. A key.VNI of zero matches any tenant segment.
func (f *Fabric) FreezeDuplicate(ctx context.Context, key fabric.Key, keptRack fabric.RackID) (*Duplicate, error) {
	duplicates, err := f.ListDuplicates(ctx)
	if duplicates == nil {
		return nil, err
	}
	duplicates = slices.DeleteFunc(duplicates, func(other Duplicate) bool { return other.MAC != key.MAC || other.VNI != cmp.Or(key.VNI, other.VNI) })
	if len(duplicates) == 0 {
		return nil, errors.Join(fmt.Errorf("duplicate %v %w", key.MAC, ErrNotFound), err)
	}
	duplicate := &duplicates[0]
	if len(duplicates) > 1 {
		return nil, fmt.Errorf("%v is a duplicate in %d tenant segments: give --vni", key.MAC, len(duplicates))
	}
	if keptRack != fabric.NoRack && !slices.Contains(duplicate.Racks, keptRack) {
		return nil, fmt.Errorf("%v is not in rack %d: expected one of %v", key.MAC, keptRack, duplicate.Racks)
	}
	source, err := f.SelectSource(ctx)
	if err != nil {
		return nil, err
	}
	switches, err := f.ListRackSwitches(ctx, source, duplicate.Racks...)
	if err != nil {
		return nil, err
	}
	request := api.FreezeRequest{Key: duplicate.Key, Racks: duplicate.Racks, KeptRack: keptRack}
	if _, err := AskNodes(ctx, f, switches, client.Bind(api.FreezeAddress, request)); err != nil {
		return nil, fmt.Errorf("not every switch of the racks %v applied the change: %w", duplicate.Racks, err)
	}
	duplicate.KeptRack = keptRack
	return duplicate, nil
}
