package deploy

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/sys/atomicfile"
)

const mergeKey = "<<"

// Removal selects nodes by name, and racks.
type Removal struct {
	Names []string
	Racks []fabric.RackID
	// RetiredAt, unless zero, lists Racks under retired_racks. Those that the inventory lacks are listed only with HasRecords.
	RetiredAt  time.Time
	HasRecords bool
}

// Remove returns the inventory without the entries of removal and the references to them, or source itself
// if it has none. A rack process goes with its last rack, and a switch that lists a removed reflector gets another.
// Comments stay, but not blank lines or alignment.
func (source *Inventory) Remove(removal Removal) (*Inventory, error) {
	if err := source.checkRemoval(removal); err != nil {
		return nil, err
	}
	document, err := parseTree(source.text)
	if err != nil {
		return nil, err
	}
	remaining, retired := source, source.buildRetiredRacks(removal)
	if source.editTree(document.Content[0], removal) || len(retired) > 0 {
		if err := appendRetiredRacks(document.Content[0], retired); err != nil {
			return nil, err
		}
		var text bytes.Buffer
		encoder := yaml.NewEncoder(&text)
		encoder.SetIndent(2)
		if err := encoder.Encode(document); err != nil {
			return nil, err
		}
		if remaining, err = parseInventory(source.path, text.Bytes()); err == nil {
			remaining.loadedText = source.loadedText
			_, err = remaining.RenderConfigs()
		}
		if err != nil {
			return nil, fmt.Errorf("the remaining inventory would be invalid: %w", err)
		}
	}
	if !slices.Equal(remaining.listEntries(Removal{}), source.listEntries(removal)) {
		return nil, fmt.Errorf("%s cannot be edited without changing other entries: replace its YAML aliases by their values", source.path)
	}
	return remaining, nil
}

// parseTree returns the one document of an inventory that is not empty.
func parseTree(text []byte) (*yaml.Node, error) {
	for decoder := yaml.NewDecoder(bytes.NewReader(text)); ; {
		var document yaml.Node
		if err := decoder.Decode(&document); err != nil || len(document.Content) > 0 && document.Content[0].Kind == yaml.MappingNode {
			return &document, err
		}
	}
}

func (source *Inventory) editTree(root *yaml.Node, removal Removal) (hasChanged bool) {
	editor := treeEditor{}
	isRemovedName := func(name *yaml.Node) bool { return slices.Contains(removal.Names, resolveAlias(name).Value) }
	isRemovedNode := func(entry *yaml.Node) bool { return isRemovedName(findValue(entry, "name")) }
	editor.deleteElements(root, "reflectors", isRemovedNode)
	for _, entry := range editor.deleteElements(root, "switches", isRemovedNode) {
		list := findValue(entry, "reflectors")
		count := len(list.Content)
		// An empty list means the default choice.
		if len(editor.deleteElements(entry, "reflectors", isRemovedName)) > 0 {
			source.addReflectors(list, count, source.Switches[source.switchIndexes[findValue(entry, "name").Value]], removal)
		}
	}
	editor.deleteElements(root, "rack_processes", func(host *yaml.Node) bool {
		hadRacks := len(findValue(host, "racks").Content) > 0
		racks := editor.deleteElements(host, "racks", func(entry *yaml.Node) bool {
			id, err := config.ParseUnsigned(findValue(entry, "id").Value)
			return err == nil && slices.Contains(removal.Racks, fabric.RackID(id))
		})
		for _, entry := range racks {
			editor.deleteElements(entry, "switches", isRemovedName)
		}
		return hadRacks && len(racks) == 0 || isRemovedNode(host)
	})
	moveAnchors(root, map[*yaml.Node]bool{})
	return editor.hasChanged
}

// addReflectors fills list, the explicit reflectors of entry, up to count. It prefers those of the default choice.
func (source *Inventory) addReflectors(list *yaml.Node, count int, entry edgeSwitch, removal Removal) {
	if len(list.Content) == count {
		return
	}
	var candidates []routeReflector
	for _, index := range source.selectReflectors(edgeSwitch{Router: entry.Router}) {
		candidates = append(candidates, source.Reflectors[index])
	}
	for _, candidate := range append(candidates, source.Reflectors...) {
		name := candidate.Router.Name
		isListed := slices.ContainsFunc(list.Content, func(element *yaml.Node) bool { return resolveAlias(element).Value == name })
		if len(list.Content) < count && !isListed && !slices.Contains(removal.Names, name) {
			list.Content = append(list.Content, &yaml.Node{Kind: yaml.ScalarNode, Tag: "!!str", Value: name})
		}
	}
}

// listEntries describes each node and rack that removal leaves. It verifies the edit of the text, in which one
// value may belong to several entries.
func (source *Inventory) listEntries(removal Removal) (entries []string) {
	isRemoved := func(name string) bool { return slices.Contains(removal.Names, name) }
	for _, entry := range source.Reflectors {
		if !isRemoved(entry.Router.Name) {
			entries = append(entries, fmt.Sprint(entry))
		}
	}
	for _, entry := range source.Switches {
		if entry.Reflectors = nil; !isRemoved(entry.Router.Name) {
			entries = append(entries, fmt.Sprint(entry))
		}
	}
	for _, host := range source.RackProcesses {
		for _, entry := range host.Racks {
			if entry.Switches = slices.DeleteFunc(slices.Clone(entry.Switches), isRemoved); !isRemoved(host.Name) && !slices.Contains(removal.Racks, entry.ID) {
				entries = append(entries, fmt.Sprint(host.Name, host.Listen, entry))
			}
		}
	}
	return entries
}

func (source *Inventory) checkRemoval(removal Removal) error {
	for _, host := range source.RackProcesses {
		for _, current := range host.Racks {
			hasLink := slices.ContainsFunc(current.Switches, func(name string) bool { return !slices.Contains(removal.Names, name) })
			if !hasLink && !slices.Contains(removal.Racks, current.ID) {
				return fmt.Errorf("rack %d would have no switch: add one to it in the inventory, or retire the rack too", current.ID)
			}
		}
	}
	return nil
}

// Save replaces the file from which the inventory, or the one that it was made from, was loaded. It fails
// if the file has changed since.
func (source *Inventory) Save() error {
	if current, err := config.ReadInputFile(source.path); err != nil {
		return err
	} else if !bytes.Equal(current, source.loadedText) {
		return fmt.Errorf("%s has been edited meanwhile: run the command again", source.path)
	}
	return atomicfile.Write(source.path, bytes.NewReader(source.text), 0o644)
}

type treeEditor struct{ hasChanged bool }

// deleteElements edits the list under key in mapping, and returns what remains. An empty list loses its key,
// which then has its default, unless a merged mapping would take its place.
func (editor *treeEditor) deleteElements(mapping *yaml.Node, key string, shouldDelete func(*yaml.Node) bool) []*yaml.Node {
	list := findValue(mapping, key)
	var kept []*yaml.Node
	// The comment above an entry often heads those below it too, and one below it may be a disabled entry.
	comment := ""
	for _, element := range list.Content {
		if shouldDelete(element) {
			editor.hasChanged, comment = true, joinComments(comment, takeComments(element))
		} else {
			element.HeadComment, comment = joinComments(comment, element.HeadComment), ""
			kept = append(kept, element)
		}
	}
	list.Content = kept
	index, entries := findKey(mapping, key), resolveAlias(mapping)
	if len(kept) == 0 && index >= 0 && findKey(mapping, mergeKey) < 0 {
		comment = joinComments(takeComments(entries.Content[index]), comment, takeComments(entries.Content[index+1]))
		entries.Content = slices.Delete(entries.Content, index, index+2)
		index -= 2
	}
	if comment != "" && len(entries.Content) > 0 {
		// The encoder writes the comment of a key below its value.
		owner := entries.Content[max(index, 0)]
		owner.FootComment = joinComments(comment, owner.FootComment)
	}
	return kept
}

// takeComments removes the comments in value that have a line of their own, and returns them in order.
func takeComments(value *yaml.Node) string {
	comments := []string{value.HeadComment}
	for _, child := range value.Content {
		comments = append(comments, takeComments(child))
	}
	comments = append(comments, value.FootComment)
	value.HeadComment, value.FootComment = "", ""
	return joinComments(comments...)
}

func joinComments(comments ...string) string {
	return strings.Join(slices.DeleteFunc(comments, func(comment string) bool { return comment == "" }), "\n")
}

func resolveAlias(value *yaml.Node) *yaml.Node {
	if value.Kind == yaml.AliasNode {
		return value.Alias
	}
	return value
}

// findKey returns an index into the content of mapping, or -1.
func findKey(mapping *yaml.Node, key string) int {
	content := resolveAlias(mapping).Content
	for index := 0; index < len(content); index += 2 {
		if content[index].Value == key {
			return index
		}
	}
	return -1
}

// findValue follows merge keys as config.Decode does. It returns a zero node if mapping lacks key.
func findValue(mapping *yaml.Node, key string) *yaml.Node {
	var sources []*yaml.Node
	if mapping = resolveAlias(mapping); mapping.Kind == yaml.SequenceNode {
		sources = mapping.Content
	} else if index := findKey(mapping, key); index >= 0 {
		return resolveAlias(mapping.Content[index+1])
	} else if index := findKey(mapping, mergeKey); index >= 0 {
		sources = mapping.Content[index+1 : index+2]
	}
	for _, merged := range sources {
		if value := findValue(merged, key); !value.IsZero() {
			return value
		}
	}
	return &yaml.Node{}
}

// moveAnchors replaces the first alias of each anchor that was in a deleted entry by its value.
func moveAnchors(parent *yaml.Node, isDefined map[*yaml.Node]bool) {
	for index, child := range parent.Content {
		if child.Kind == yaml.AliasNode && !isDefined[child.Alias] {
			child = child.Alias
			parent.Content[index] = child
		}
		if child.Anchor != "" {
			isDefined[child] = true
		}
		if child.Tag == "!!merge" {
			// The encoder would spell out the tag.
			child.Tag = ""
		}
		moveAnchors(child, isDefined)
	}
}
