package config

import (
	"fmt"
	"maps"
	"reflect"
	"slices"

	"go.yaml.in/yaml/v3"
)

// Change is one setting that differs between two configurations. An absent value is empty.
type Change struct {
	Key  string `json:"key"`
	From string `json:"from"`
	To   string `json:"to"`
	// NeedsRestart means that a running node cannot apply the change.
	NeedsRestart bool `json:"needs_restart"`
}

// MergeReloadable returns edge with those settings of next that a running switch can take.
func (edge Switch) MergeReloadable(next Switch) Switch {
	edge.AddressTimeout, edge.SegmentHoldDown, edge.Limits = next.AddressTimeout, next.SegmentHoldDown, next.Limits
	edge.Links = slices.Clone(edge.Links)
	for index := range min(len(edge.Links), len(next.Links)) {
		edge.Links[index].Segments = next.Links[index].Segments
	}
	return edge
}

// MergeReloadable returns reflector with those settings of next that a running reflector can take.
// Its lists may only grow at the end, because a session is checked only when it opens.
func (reflector Reflector) MergeReloadable(next Reflector) Reflector {
	reflector.TombstoneRetention, reflector.Limits.AddressesPerRack = next.TombstoneRetention, next.Limits.AddressesPerRack
	reflector.Switches, reflector.Allow = mergeAppended(reflector.Switches, next.Switches), mergeAppended(reflector.Allow, next.Allow)
	return reflector
}

func mergeAppended[Element any](current, next []Element) []Element {
	if len(next) >= len(current) && slices.EqualFunc(current, next[:len(current)], func(left, right Element) bool { return reflect.DeepEqual(left, right) }) {
		return next
	}
	return current
}

// Reloadable is the configuration of a node that can change some settings while it runs.
type Reloadable[Settings any] interface {
	MergeReloadable(next Settings) Settings
}

// ListChanges returns the differences between running and next, in the order of their keys.
func ListChanges[Settings Reloadable[Settings]](running, next Settings) (changes []Change, err error) {
	before, after, merged := map[string]string{}, map[string]string{}, map[string]string{}
	for index, settings := range []Settings{running, next, running.MergeReloadable(next)} {
		var tree yaml.Node
		if err := tree.Encode(settings); err != nil {
			return nil, fmt.Errorf("encode configuration: %w", err)
		}
		flattenTree(&tree, "", []map[string]string{before, after, merged}[index])
	}
	keys := maps.Clone(before)
	maps.Copy(keys, after)
	for _, key := range slices.Sorted(maps.Keys(keys)) {
		if before[key] != after[key] {
			changes = append(changes, Change{Key: key[1:], From: before[key], To: after[key], NeedsRestart: merged[key] != after[key]})
		}
	}
	return changes, nil
}

// flattenTree stores each scalar under its key path, which starts with a dot.
func flattenTree(tree *yaml.Node, path string, values map[string]string) {
	for index, child := range tree.Content {
		if tree.Kind == yaml.SequenceNode {
			flattenTree(child, fmt.Sprintf("%s[%d]", path, index), values)
		} else if index%2 == 1 {
			flattenTree(child, path+"."+tree.Content[index-1].Value, values)
		}
	}
	if tree.Kind == yaml.ScalarNode {
		values[path] = tree.Value
	}
}
