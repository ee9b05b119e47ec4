package deploy

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"go.yaml.in/yaml/v3"

	"bilvane.example/evpn/internal/atomicfile"
	"bilvane.example/evpn/internal/fabric"
)

// Removal selects nodes by name, and racks.
type Removal struct {
	Names []string
	Racks []fabric.RackID
}

// Remove returns the inventory without the entries of removal and the references to them, or source itself
// if it has none. A rack process goes with its last rack. Comments stay, but not blank lines or alignment.
func (source *Inventory) Remove(removal Removal) (*Inventory, error) {
	if err := source.checkRemoval(removal); err != nil {
		return nil, err
	}
	var document yaml.Node
	if err := yaml.Unmarshal(source.text, &document); err != nil {
		return nil, err
	}
	root, editor := document.Content[0], treeEditor{}
	isRemovedName := func(name *yaml.Node) bool { return slices.Contains(removal.Names, resolveAlias(name).Value) }
	isRemovedNode := func(entry *yaml.Node) bool { return isRemovedName(findValue(entry, "name")) }
	editor.deleteElements(root, "reflectors", isRemovedNode)
	for _, entry := range editor.deleteElements(root, "switches", isRemovedNode) {
		editor.deleteElements(entry, "reflectors", isRemovedName)
	}
	editor.deleteElements(root, "rack_processes", func(host *yaml.Node) bool {
		racks := editor.deleteElements(host, "racks", func(entry *yaml.Node) bool {
			var id fabric.RackID
			return findValue(entry, "id").Decode(&id) == nil && slices.Contains(removal.Racks, id)
		})
		for _, entry := range racks {
			editor.deleteElements(entry, "switches", isRemovedName)
		}
		return len(racks) == 0 || isRemovedNode(host)
	})
	if !editor.hasChanged {
		return source, nil
	}
	moveAnchors(root, map[*yaml.Node]bool{})
	var text bytes.Buffer
	encoder := yaml.NewEncoder(&text)
	encoder.SetIndent(2)
	if err := encoder.Encode(&document); err != nil {
		return nil, err
	}
	remaining, err := parseInventory(source.path, text.Bytes())
	if err == nil {
		_, err = remaining.RenderConfigs()
	}
	if err != nil {
		return nil, fmt.Errorf("the remaining inventory would be invalid: %w", err)
	}
	return remaining, nil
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

// Save replaces the file from which the inventory, or the one that it was made from, was loaded.
func (source *Inventory) Save() error {
	return atomicfile.Write(source.path, bytes.NewReader(source.text), 0o644)
}

type treeEditor struct{ hasChanged bool }

// deleteElements edits the list under key in mapping, and returns what remains. An empty list loses its key,
// which then has its default.
func (editor *treeEditor) deleteElements(mapping *yaml.Node, key string, shouldDelete func(*yaml.Node) bool) []*yaml.Node {
	list := findValue(mapping, key)
	var kept []*yaml.Node
	// The comment above an entry often heads those below it too.
	comment := ""
	for _, element := range list.Content {
		if shouldDelete(element) {
			editor.hasChanged, comment = true, cmp.Or(element.HeadComment, comment)
		} else {
			element.HeadComment, comment = cmp.Or(element.HeadComment, comment), ""
			kept = append(kept, element)
		}
	}
	if list.Content = kept; len(kept) == 0 {
		if index := findKey(mapping, key); index >= 0 {
			resolveAlias(mapping).Content = slices.Delete(resolveAlias(mapping).Content, index, index+2)
		}
	}
	return kept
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

// findValue returns an empty node if mapping lacks key.
func findValue(mapping *yaml.Node, key string) *yaml.Node {
	if index := findKey(mapping, key); index >= 0 {
		return resolveAlias(resolveAlias(mapping).Content[index+1])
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
		moveAnchors(child, isDefined)
	}
}
