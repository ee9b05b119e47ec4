package config

import (
	"fmt"
	"maps"
	"net/netip"
	"reflect"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"

	"bilvane.example/evpn/api"
)

// MergeReloadable returns edge with those settings of next that a running switch can take.
func (edge Switch) MergeReloadable(next Switch) Switch {
	edge.AddressTimeout, edge.SegmentHoldDown, edge.Limits = next.AddressTimeout, next.SegmentHoldDown, next.Limits
	edge.Links, edge.Reflectors, edge.UnderlayMTU = next.Links, next.Reflectors, next.UnderlayMTU
	edge.mergeSealing(next.Process, edge.TLS == next.TLS)
	return edge
}

// MergeReloadable returns reflector with those settings of next that a running reflector can take.
func (reflector Reflector) MergeReloadable(next Reflector) Reflector {
	reflector.TombstoneRetention, reflector.Limits.AddressesPerRack = next.TombstoneRetention, next.Limits.AddressesPerRack
	reflector.Mesh, reflector.Switches = next.Mesh, next.Switches
	reflector.mergeSealing(next.Process, reflector.TLS == next.TLS)
	// A new speaker must not be admitted before the key, the filter and the sources that are meant for it.
	if slices.Equal(reflector.MD5Keys, next.MD5Keys) && reflector.IsInsecure == next.IsInsecure && reflector.Listen == next.Listen &&
		reflect.DeepEqual(reflector.Filters, next.Filters) && reflect.DeepEqual(reflector.Gateway, next.Gateway) {
		reflector.Allow = next.Allow
	} else {
		reflector.Allow = next.ListCommonPrefixes(reflector)
	}
	return reflector
}

// ListCommonPrefixes returns the addresses that both configurations allow.
func (reflector Reflector) ListCommonPrefixes(other Reflector) []netip.Prefix {
	return intersectPrefixes(reflector.Allow, other.Allow)
}

// intersectPrefixes returns the prefixes of the addresses that both lists contain, in the order of left.
func intersectPrefixes(left, right []netip.Prefix) (common []netip.Prefix) {
	for _, prefix := range left {
		if slices.ContainsFunc(right, func(other netip.Prefix) bool { return other.Overlaps(prefix) && other.Bits() <= prefix.Bits() }) {
			common = append(common, prefix)
			continue
		}
		for _, other := range right {
			if other.Overlaps(prefix) {
				common = append(common, other)
			}
		}
	}
	return common
}

// MergeReloadable returns host with the racks, links and MTU of next. The VMs of a running rack change
// through the admin API instead.
func (host RackHost) MergeReloadable(next RackHost) RackHost {
	racks := slices.Clone(next.Racks)
	for _, running := range host.Racks {
		if index := slices.IndexFunc(racks, func(rack Rack) bool { return rack.ID == running.ID }); index >= 0 {
			racks[index].VMs = running.VMs
		}
	}
	host.Racks, host.RetiredRacks, host.UnderlayMTU, host.IsInsecure = racks, next.RetiredRacks, next.UnderlayMTU, next.IsInsecure
	host.mergeSealing(next.Process, host.TLS == next.TLS)
	return host
}

// Reloadable is the configuration of a node that can change some settings while it runs.
type Reloadable[Settings any] interface {
	MergeReloadable(next Settings) Settings
	KeepRemoved(running Settings) Settings
}

// ListChanges returns the differences between running and next, in the order of their keys.
func ListChanges[Settings Reloadable[Settings]](running, next Settings) (changes []api.ConfigChange, err error) {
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
			changes = append(changes, api.ConfigChange{Key: key[1:], From: before[key], To: after[key], NeedsRestart: merged[key] != after[key]})
		}
	}
	return changes, nil
}

// identityKeys name an element of a list, so that removing one element changes no other.
var identityKeys = []string{"router_id", "rack", "id", "vni", "mac", "prefix"}

// flattenTree stores each scalar, and each list of scalars, under its key path, which starts with a dot.
func flattenTree(tree *yaml.Node, path string, values map[string]string) {
	switch tree.Kind {
	case yaml.MappingNode:
		for pair := range slices.Chunk(tree.Content, 2) {
			if !slices.Contains(identityKeys, pair[0].Value) || !strings.HasSuffix(path, "]") {
				flattenTree(pair[1], path+"."+pair[0].Value, values)
			}
		}
	case yaml.SequenceNode:
		var names []string
		for _, element := range tree.Content {
			if names = append(names, getElementName(element)); element.Kind == yaml.MappingNode {
				flattenTree(element, path+"["+names[len(names)-1]+"]", values)
			}
		}
		// The order of a switch's reflectors is their preference. That of other mappings has no meaning.
		if len(names) > 0 && (tree.Content[0].Kind == yaml.ScalarNode || path == ".reflectors") {
			values[path] = strings.Join(names, ",")
		}
	default:
		values[path] = tree.Value
	}
}

func getElementName(element *yaml.Node) string {
	if element.Kind != yaml.MappingNode {
		return element.Value
	}
	var identity []string
	for pair := range slices.Chunk(element.Content, 2) {
		if slices.Contains(identityKeys, pair[0].Value) {
			identity = append(identity, pair[1].Value)
		}
	}
	return strings.Join(identity, "/")
}
