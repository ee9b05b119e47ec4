package config

import (
	"bytes"
	"encoding"
	"errors"
	"fmt"
	"io"
	"reflect"
	"regexp"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"
)

// A document may expand minAliasedValues from aliases, and as many as a file of its size could list without them.
const minAliasedValues, minBytesPerValue = 1 << 18, 2

// Error is an invalid value or key in a YAML file.
type Error struct {
	File string
	Line int
	// Path is the key path, such as topology.sites or faults[2].at. It is empty for the root.
	Path string
	Err  error
}

func (invalid *Error) Error() string {
	if invalid.Path == "" {
		return fmt.Sprintf("%s:%d: %v", invalid.File, invalid.Line, invalid.Err)
	}
	return fmt.Sprintf("%s:%d: %s: %v", invalid.File, invalid.Line, invalid.Path, invalid.Err)
}

func (invalid *Error) Unwrap() error { return invalid.Err }

// Document holds the line of each key path of a decoded file, for validation errors.
type Document struct {
	file  string
	lines map[string]int
}

// HasKey reports whether the file gives path a value.
func (document *Document) HasKey(path string) bool { return document.lines[path] != 0 }

// IsEmpty reports whether the file has no value, not even an empty mapping.
func (document *Document) IsEmpty() bool { return len(document.lines) == 0 }

// GetLine returns the line of path, or of its closest ancestor if the file omits path.
func (document *Document) GetLine(path string) int {
	for path != "" && !document.HasKey(path) {
		path = path[:max(strings.LastIndexAny(path, ".["), 0)]
	}
	return max(document.lines[path], 1)
}

// Errorf returns an *Error that names the file, the line of path, and path.
func (document *Document) Errorf(path, format string, arguments ...any) error {
	return &Error{File: document.file, Line: document.GetLine(path), Path: path, Err: fmt.Errorf(format, arguments...)}
}

// DecodeFile reads the file at path and calls Decode.
func DecodeFile(path string, target any) (*Document, error) {
	data, err := ReadInputFile(path)
	if err != nil {
		return nil, err
	}
	return Decode(path, data, target)
}

const noBreakSpace = "\u00a0"

// Decode decodes one YAML document into target, a pointer to a struct with yaml tags. file is used
// only in errors. Fields whose keys are omitted keep their values. An unknown key, a duplicate key,
// or a value that its field cannot hold exactly is an *Error. Fields may implement yaml.Unmarshaler
// or encoding.TextUnmarshaler.
func Decode(file string, data []byte, target any) (*Document, error) {
	document, err := decodeDocument(file, data, target)
	// Text copied from a web page has these, and YAML takes them as part of a key or value.
	if before, _, isFound := bytes.Cut(data, []byte(noBreakSpace)); err != nil && isFound {
		err = fmt.Errorf("%w; line %d has a no-break space (U+00A0), which is not a space in YAML", err, 1+bytes.Count(before, []byte("\n")))
	}
	return document, err
}

func decodeDocument(file string, data []byte, target any) (*Document, error) {
	document := &Document{file: file, lines: map[string]int{}}
	parser := yaml.NewDecoder(bytes.NewReader(data))
	isDecoded := false
	for {
		var root yaml.Node
		if err := parser.Decode(&root); errors.Is(err, io.EOF) {
			return document, nil
		} else if err != nil {
			return nil, describeSyntaxError(file, data, err)
		}
		if len(root.Content) == 0 || isNull(root.Content[0]) {
			continue
		}
		if isDecoded {
			return nil, &Error{File: file, Line: root.Line, Err: errors.New("unexpected second YAML document")}
		}
		isDecoded = true
		walker := decoder{document: document, maxAliasedValues: minAliasedValues + len(data)/minBytesPerValue}
		if err := walker.decodeValue(root.Content[0], "", root.Content[0].Line, reflect.ValueOf(target).Elem()); err != nil {
			return nil, err
		}
	}
}

func describeSyntaxError(file string, data []byte, err error) error {
	message := strings.TrimPrefix(err.Error(), "yaml: ")
	switch {
	case strings.HasSuffix(message, "cannot start any token"):
		if fence := regexp.MustCompile("(?m)^[ \ufeff]*```").FindIndex(data); fence != nil {
			return &Error{File: file, Line: 1 + bytes.Count(data[:fence[0]], []byte("\n")), Err: errors.New("invalid YAML: remove the Markdown code fence (```)")}
		}
		if !strings.HasPrefix(message, "line ") {
			// The library omits the number of the first line.
			message = "line 1: " + message
		}
		message += " (look for a tab in the indentation, or a leading ` or @)"
	case strings.HasSuffix(message, "mapping values are not allowed in this context") && !bytes.Contains(data, []byte(noBreakSpace)):
		message += " (check the indentation, and that an ASCII space follows each colon here and in the previous line)"
	}
	if name, isUnknownAnchor := strings.CutPrefix(strings.TrimSuffix(message, "' referenced"), "unknown anchor '"); isUnknownAnchor {
		// The library gives no line for this error.
		if match := regexp.MustCompile(`(?m)^[^#\n]*?\*` + regexp.QuoteMeta(name) + `([^\w-]|$)`).FindIndex(data); match != nil {
			message = fmt.Sprintf("line %d: %s", 1+bytes.Count(data[:match[0]], []byte("\n")), message)
		}
	}
	var line int
	if _, scanErr := fmt.Sscanf(message, "line %d:", &line); scanErr != nil {
		return fmt.Errorf("%s: invalid YAML: %s", file, message)
	}
	_, message, _ = strings.Cut(message, ": ")
	return &Error{File: file, Line: line, Err: fmt.Errorf("invalid YAML: %s", message)}
}

// decoder walks the YAML tree and the target together. The library's own decoder reports no key
// paths, gives no line for the error of a TextUnmarshaler, and truncates 1.5 to an integer.
type decoder struct {
	document          *Document
	aliasDepth        int
	aliasedValueCount int
	maxAliasedValues  int
}

func isNull(node *yaml.Node) bool { return node.Kind == yaml.ScalarNode && node.ShortTag() == "!!null" }

// followAlias calls decode with the node that alias refers to.
func (walker *decoder) followAlias(alias *yaml.Node, path string, decode func(*yaml.Node) error) error {
	const maxAliasDepth = 32
	if walker.aliasDepth == maxAliasDepth {
		return walker.document.Errorf(path, "alias *%s is recursive", alias.Value)
	}
	walker.aliasDepth++
	defer func() { walker.aliasDepth-- }()
	return decode(alias.Alias)
}

func (walker *decoder) countValue(path string) error {
	if walker.aliasDepth > 0 {
		walker.aliasedValueCount++
	}
	if walker.aliasedValueCount > walker.maxAliasedValues {
		return walker.document.Errorf(path, "aliases expand to more than %d values", walker.maxAliasedValues)
	}
	return nil
}

func (walker *decoder) decodeValue(node *yaml.Node, path string, line int, target reflect.Value) error {
	if err := walker.countValue(path); err != nil {
		return err
	}
	if node.Kind == yaml.AliasNode {
		return walker.followAlias(node, path, func(anchor *yaml.Node) error {
			return walker.decodeValue(anchor, path, line, target)
		})
	}
	// A list without entries is empty, which differs from an omitted one where that means no restriction.
	if isNull(node) && !strings.HasSuffix(path, "]") && target.Kind() == reflect.Slice && isSection(target.Type()) {
		walker.document.lines[path] = line
		target.Set(reflect.MakeSlice(target.Type(), 0, 0))
		return nil
	}
	// Any other explicit null, or a mapping without entries, is the same as an omitted key.
	if isNull(node) && !strings.HasSuffix(path, "]") && (node.Value != "" || isSection(target.Type())) {
		return nil
	}
	walker.document.lines[path] = line
	if isNull(node) {
		return walker.document.Errorf(path, "missing value")
	}
	if target.Kind() == reflect.Pointer {
		if target.IsNil() {
			target.Set(reflect.New(target.Type().Elem()))
		}
		target = target.Elem()
	}

	var err error
	switch _, isCustom := target.Addr().Interface().(yaml.Unmarshaler); {
	case isCustom:
		err = decodeCustom(node, target)
	case !isSection(target.Type()):
		err = decodeScalar(node, target)
	case target.Kind() == reflect.Struct:
		return walker.decodeMapping(node, path, target, map[string]bool{})
	default:
		return walker.decodeSequence(node, path, target)
	}
	if err != nil {
		return walker.document.Errorf(path, "%w", err)
	}
	return nil
}

// isSection reports whether a value of targetType is written as a mapping or a list.
func isSection(targetType reflect.Type) bool {
	kind := targetType.Kind()
	return (kind == reflect.Struct || kind == reflect.Slice || kind == reflect.Array) &&
		!reflect.PointerTo(targetType).Implements(reflect.TypeFor[encoding.TextUnmarshaler]())
}

func decodeCustom(node *yaml.Node, target reflect.Value) error {
	err := node.Decode(target.Addr().Interface())
	if typeError, isTypeError := errors.AsType[*yaml.TypeError](err); isTypeError {
		return errors.New(strings.Join(typeError.Errors, "; "))
	}
	return err
}

// decodeMapping skips the keys in isSet, which take precedence over those of a merged mapping.
func (walker *decoder) decodeMapping(node *yaml.Node, path string, target reflect.Value, isSet map[string]bool) error {
	if node.Kind != yaml.MappingNode {
		return walker.document.Errorf(path, "expected a mapping of keys to values, got %s", describeNode(node))
	}
	names, fields := collectFields(target)
	keyLines := map[string]int{}
	var merged *yaml.Node
	for pair := range slices.Chunk(node.Content, 2) {
		key, value := pair[0], pair[1]
		keyPath := strings.TrimPrefix(path+"."+key.Value, ".")
		index := slices.Index(names, key.Value)
		var err error
		switch {
		case keyLines[key.Value] != 0:
			err = fmt.Errorf("duplicate key, first set on line %d", keyLines[key.Value])
		case key.ShortTag() == "!!merge":
			merged = value
		case index < 0:
			err = fmt.Errorf("unknown key; expected one of: %s", strings.Join(names, ", "))
		case !isSet[key.Value]:
			isSet[key.Value] = true
			if err := walker.decodeValue(value, keyPath, key.Line, fields[index]); err != nil {
				return err
			}
		}
		if err != nil {
			return &Error{File: walker.document.file, Line: key.Line, Path: keyPath, Err: err}
		}
		keyLines[key.Value] = key.Line
	}
	if merged == nil {
		return nil
	}
	return walker.decodeMerge(merged, path, target, isSet)
}

// decodeMerge applies the value of a "<<" key: a mapping, or a list of them in order of precedence.
func (walker *decoder) decodeMerge(node *yaml.Node, path string, target reflect.Value, isSet map[string]bool) error {
	if err := walker.countValue(path); err != nil {
		return err
	}
	merge := func(source *yaml.Node) error { return walker.decodeMerge(source, path, target, isSet) }
	switch node.Kind {
	case yaml.AliasNode:
		return walker.followAlias(node, path, merge)
	case yaml.SequenceNode:
		for _, source := range node.Content {
			if err := merge(source); err != nil {
				return err
			}
		}
		return nil
	default:
		return walker.decodeMapping(node, path, target, isSet)
	}
}

// collectFields returns the keys of a struct and their fields, with those of inline structs.
func collectFields(target reflect.Value) (names []string, fields []reflect.Value) {
	for index := range target.NumField() {
		field := target.Type().Field(index)
		name, options, _ := strings.Cut(field.Tag.Get("yaml"), ",")
		switch {
		case strings.Contains(options, "inline"):
			inlineNames, inlineFields := collectFields(target.Field(index))
			names, fields = append(names, inlineNames...), append(fields, inlineFields...)
		case field.IsExported() && name != "-":
			if name == "" {
				name = strings.ToLower(field.Name)
			}
			names, fields = append(names, name), append(fields, target.Field(index))
		}
	}
	return names, fields
}

func (walker *decoder) decodeSequence(node *yaml.Node, path string, target reflect.Value) error {
	switch {
	case node.Kind != yaml.SequenceNode:
		return walker.document.Errorf(path, "expected a list, got %s", describeNode(node))
	case target.Kind() == reflect.Slice:
		target.Set(reflect.MakeSlice(target.Type(), len(node.Content), len(node.Content)))
	case target.Len() != len(node.Content):
		return walker.document.Errorf(path, "expected a list of %d values, got %d", target.Len(), len(node.Content))
	}
	for index, element := range node.Content {
		if err := walker.decodeValue(element, fmt.Sprintf("%s[%d]", path, index), element.Line, target.Index(index)); err != nil {
			return err
		}
	}
	return nil
}

func describeNode(node *yaml.Node) string {
	switch node.Kind {
	case yaml.MappingNode:
		return "a mapping"
	case yaml.SequenceNode:
		return "a list"
	default:
		return fmt.Sprintf("%.60q", node.Value)
	}
}
