package deploy

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/config"
)

// Parsing 120,000 rack processes takes seconds, and most commands need at most two. So their entries are only located in the text, and
// parsed on demand. The YAML parser still decides every value: whatever it refuses in the shortened text, it gets again in full.

// minPartialSize is the size up to which an inventory is parsed and validated in full, in about 60 ms.
const minPartialSize = 256 << 10

// rackProcessList is the value of rack_processes in the text of an inventory.
type rackProcessList struct {
	text []byte
	// Entry n is text[offsets[n]:offsets[n+1]].
	offsets []int
}

// LoadRouters is LoadInventory for a caller that needs no rack process, or calls SelectRacks for each. The result may lack them all.
func LoadRouters(path string) (*Inventory, error) {
	data, err := config.ReadInputFile(path)
	if err != nil {
		return nil, err
	}
	if len(data) >= minPartialSize {
		if routers := parseRouters(path, data); routers != nil {
			return routers, nil
		}
	}
	return parseInventory(path, data)
}

// parseRouters returns nil if data needs a full parse.
func parseRouters(path string, data []byte) *Inventory {
	list := findRackProcesses(data)
	if list == nil {
		return nil
	}
	routers, err := parseInventory(path, slices.Concat(data[:list.offsets[0]], data[list.offsets[len(list.offsets)-1]:]))
	// The key may have been found in a string.
	if err != nil || len(routers.RackProcesses) > 0 || !routers.document.HasKey("rack_processes") {
		return nil
	}
	routers.omitted = list
	return routers
}

// IsPartial reports whether source is a result of LoadRouters that lacks the rack processes.
func (source *Inventory) IsPartial() bool { return source.omitted != nil }

// SelectRacks returns an inventory with the process of each of racks, if the file has that, and possibly without the others.
func (source *Inventory) SelectRacks(racks ...fabric.RackID) (*Inventory, error) {
	list := source.omitted
	if list == nil {
		return source, nil
	}
	missing := map[fabric.RackID]bool{}
	for _, id := range racks {
		missing[id] = true
	}
	selected, text := *source, list.appendEntries(nil, list.findEntries(missing))
	if list.text[list.offsets[0]-1] == '[' {
		text = fmt.Appendf(nil, "[%s]", text)
	}
	document, err := config.Decode(source.path, text, &selected.RackProcesses)
	if err == nil {
		check := newValidator(document)
		check.requireRackProcesses(&selected)
		err = check.err
	}
	for _, process := range selected.RackProcesses {
		for _, hosted := range process.Racks {
			delete(missing, hosted.ID)
		}
	}
	if gateway := source.Gateway; gateway != nil {
		for _, vtep := range gateway.VTEPs {
			delete(missing, vtep.Rack)
		}
		for _, segment := range gateway.EthernetSegments {
			delete(missing, segment.Rack)
		}
	}
	if err != nil || len(missing) > 0 {
		return source.SelectAllRacks()
	}
	return &selected, nil
}

// SelectAllRacks returns an inventory that is not partial.
func (source *Inventory) SelectAllRacks() (*Inventory, error) {
	if source.omitted == nil {
		return source, nil
	}
	return parseInventory(source.path, source.omitted.text)
}

// CountRackProcesses includes those that a partial inventory lacks.
func (source *Inventory) CountRackProcesses() int {
	if source.omitted == nil {
		return len(source.RackProcesses)
	}
	return len(source.omitted.offsets) - 1
}

func (list *rackProcessList) appendEntries(text []byte, indexes []int) []byte {
	for _, index := range indexes {
		text = append(text, list.text[list.offsets[index]:list.offsets[index+1]]...)
	}
	return text
}

// findEntries returns, in ascending order, the index of each entry in which "id:" precedes the decimal number of one of racks.
func (list *rackProcessList) findEntries(racks map[fabric.RackID]bool) (indexes []int) {
	const key, padding = "id", " \t\"'"
	end := list.offsets[len(list.offsets)-1]
	for rest := list.text[list.offsets[0]:end]; ; {
		var isFound bool
		if _, rest, isFound = bytes.Cut(rest, []byte(key)); !isFound {
			return slices.Compact(indexes)
		}
		value, hasColon := bytes.CutPrefix(bytes.TrimLeft(rest, padding), []byte(":"))
		var id fabric.RackID
		for _, digit := range bytes.TrimLeft(value, padding) {
			if digit < '0' || digit > '9' || id > fabric.MaxRackID {
				break
			}
			id = 10*id + fabric.RackID(digit-'0')
		}
		if hasColon && racks[id] {
			next, _ := slices.BinarySearch(list.offsets, end-len(rest))
			indexes = append(indexes, next-1)
		}
	}
}

// findRackProcesses returns nil unless text has the key with a list.
func findRackProcesses(text []byte) *rackProcessList {
	const key = "rack_processes"
	afterKey := regexp.MustCompile(`^["']?[ \t]*:(\s|#.*)*`)
	for position := 0; ; {
		distance := bytes.Index(text[position:], []byte(key))
		if distance < 0 {
			return nil
		}
		position += distance + len(key)
		separator := afterKey.Find(text[position:])
		start := position + len(separator)
		isComment := bytes.ContainsRune(text[bytes.LastIndexByte(text[:position], '\n')+1:position], '#')
		switch {
		case separator == nil || isComment || start == len(text):
		case text[start] == '-' && bytes.ContainsRune(separator, '\n'):
			return &rackProcessList{text, splitBlockList(text, start)}
		case text[start] == '[':
			return &rackProcessList{text, splitFlowList(text, start)}
		}
	}
}

// splitBlockList returns the offsets of the lines that begin an entry of the list whose first dash is at dash, and that of its end.
func splitBlockList(text []byte, dash int) (offsets []int) {
	position := bytes.LastIndexByte(text[:dash], '\n') + 1
	listIndentation := dash - position
	for line := range bytes.Lines(text[position:]) {
		content := bytes.TrimLeft(line, " ")
		indentation := len(line) - len(content)
		switch content = bytes.TrimSpace(content); {
		case len(content) == 0 || content[0] == '#' || indentation > listIndentation:
		case indentation == listIndentation && (string(content) == "-" || bytes.HasPrefix(content, []byte("- "))):
			offsets = append(offsets, position)
		default:
			return append(offsets, position)
		}
		position += len(line)
	}
	return append(offsets, position)
}

// splitFlowList is splitBlockList for the list whose bracket is at start. Each entry includes the comma after it. No valid value has a bracket, a brace or a '#'.
func splitFlowList(text []byte, start int) []int {
	offsets, depth := []int{start + 1}, 0
	for position := start + 1; position < len(text); position++ {
		switch text[position] {
		case '#':
			for position < len(text) && text[position] != '\n' {
				position++
			}
		case '[', '{':
			depth++
		case ']', '}':
			if depth--; depth < 0 {
				return append(offsets, position)
			}
		case ',':
			if depth == 0 {
				offsets = append(offsets, position+1)
			}
		}
	}
	// The parser gets the whole unterminated list.
	return offsets[:1]
}
