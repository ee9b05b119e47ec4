package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"

	"go.yaml.in/yaml/v3"
)

// field is one value of a JSON object, formatted for a terminal.
type field struct{ name, text string }

// flattenObject lists the fields of a JSON object in order, with those of nested objects as
// "outer.inner". It parses with the YAML library, whose tree keeps the order of keys.
func flattenObject(object json.RawMessage) ([]field, error) {
	var document yaml.Node
	if err := yaml.Unmarshal(object, &document); err != nil {
		return nil, err
	}
	if len(document.Content) == 0 || document.Content[0].Kind != yaml.MappingNode {
		return nil, fmt.Errorf("expected a JSON object, got %.60q", object)
	}
	return appendFields(nil, "", document.Content[0]), nil
}

func appendFields(fields []field, prefix string, object *yaml.Node) []field {
	for pair := range slices.Chunk(object.Content, 2) {
		name := prefix + strings.TrimPrefix(pair[0].Value, "is_")
		if pair[1].Kind == yaml.MappingNode {
			fields = appendFields(fields, name+".", pair[1])
		} else {
			fields = append(fields, field{name, formatValue(pair[1])})
		}
	}
	return fields
}

func formatValue(value *yaml.Node) string {
	var parts []string
	switch {
	case value.Kind == yaml.MappingNode:
		for _, member := range appendFields(nil, "", value) {
			parts = append(parts, member.name+"="+member.text)
		}
		return "(" + strings.Join(parts, " ") + ")"
	case len(value.Content) > 0:
		for _, element := range value.Content {
			parts = append(parts, formatValue(element))
		}
		return strings.Join(parts, ", ")
	case value.Value == "" || value.ShortTag() == "!!null":
		return "-"
	default:
		return value.Value
	}
}

// writeTable prints rows under the union of their field names.
func writeTable(output io.Writer, rows [][]field) error {
	if len(rows) == 0 {
		return nil
	}
	var columns []string
	for _, row := range rows {
		for _, cell := range row {
			if !slices.Contains(columns, cell.name) {
				columns = append(columns, cell.name)
			}
		}
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, strings.ToUpper(strings.Join(columns, "\t")))
	for _, row := range rows {
		cells := slices.Repeat([]string{"-"}, len(columns))
		for _, cell := range row {
			cells[slices.Index(columns, cell.name)] = cell.text
		}
		fmt.Fprintln(table, strings.Join(cells, "\t"))
	}
	return table.Flush()
}

// writeFields prints one field per line.
func writeFields(output io.Writer, fields []field) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	for _, cell := range fields {
		fmt.Fprintf(table, "%s\t%s\n", cell.name, cell.text)
	}
	return table.Flush()
}
