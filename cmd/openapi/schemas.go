package main

import (
	"cmp"
	"fmt"
	"go/constant"
	"go/types"
	"reflect"
	"slices"
	"strings"
)

// schemaSet converts Go types to JSON Schema by the rules of encoding/json. It keeps the first error.
type schemaSet struct {
	source *source
	byName object
	// owners detects two types of one name.
	owners map[string]*types.Named
	err    error
}

func hasMethod(named *types.Named, name string) bool {
	return types.NewMethodSet(types.NewPointer(named)).Lookup(nil, name) != nil
}

// describeType returns a new object. A nil goType is any value.
func (set *schemaSet) describeType(goType types.Type) object {
	switch goType := types.Unalias(goType).(type) {
	case nil:
		return object{}
	case *types.Named:
		return set.describeNamed(goType)
	case *types.Basic:
		return describeBasic(goType)
	case *types.Pointer:
		return object{"anyOf": []object{set.describeType(goType.Elem()), {"type": "null"}}}
	case *types.Slice:
		if types.Identical(goType.Elem(), types.Typ[types.Byte]) {
			return object{"type": []string{"string", "null"}, "contentEncoding": "base64"}
		}
		return object{"type": []string{"array", "null"}, "items": set.describeType(goType.Elem())}
	case *types.Array:
		return object{"type": "array", "items": set.describeType(goType.Elem()), "maxItems": goType.Len()}
	case *types.Map:
		return object{"type": []string{"object", "null"}, "additionalProperties": set.describeType(goType.Elem())}
	case *types.Struct:
		properties := object{}
		set.addProperties(properties, goType)
		return object{"type": "object", "properties": properties}
	}
	set.err = cmp.Or(set.err, fmt.Errorf("type %v has no schema", goType))
	return object{}
}

func describeBasic(basic *types.Basic) object {
	switch info, kind := basic.Info(), basic.Kind(); {
	case info&types.IsBoolean != 0:
		return object{"type": "boolean"}
	case info&types.IsString != 0:
		return object{"type": "string"}
	case info&types.IsFloat != 0:
		return object{"type": "number"}
	case kind == types.Uint64:
		return object{"type": "integer", "format": "uint64"}
	default:
		return object{"type": "integer", "format": "int64"}
	}
}

// describeNamed returns a reference, except for a type of the standard library.
func (set *schemaSet) describeNamed(named *types.Named) object {
	declared := named.Obj()
	var schema object
	switch {
	case named.String() == "time.Time":
		return object{"type": "string", "format": "date-time"}
	case hasMethod(named, "MarshalJSON"):
		schema = object{}
	case hasMethod(named, "MarshalText"):
		schema = object{"type": "string"}
	}
	if !strings.HasPrefix(declared.Pkg().Path(), apiPath) && schema != nil {
		return schema
	}
	switch owner := set.owners[declared.Name()]; {
	case owner == nil:
		if set.owners[declared.Name()] = named; schema == nil {
			schema = set.describeType(named.Underlying())
		}
		// A later release may add values, so these are no enum.
		if values := listConstants(named); len(values) > 0 {
			schema["examples"] = values
		}
		set.byName[declared.Name()] = set.source.addDescription(schema, declared)
	case !types.Identical(owner, named):
		set.err = cmp.Or(set.err, fmt.Errorf("%v and %v have one name", owner, named))
	}
	return object{"$ref": "#/components/schemas/" + declared.Name()}
}

// listConstants returns the declared values of a string type.
func listConstants(named *types.Named) (values []string) {
	scope := named.Obj().Pkg().Scope()
	for _, name := range scope.Names() {
		if declared, isConstant := scope.Lookup(name).(*types.Const); isConstant && declared.Type() == named && declared.Val().Kind() == constant.String {
			values = append(values, constant.StringVal(declared.Val()))
		}
	}
	return values
}

func (set *schemaSet) addProperties(properties object, fields *types.Struct) {
	for index := range fields.NumFields() {
		field, options := fields.Field(index), strings.Split(reflect.StructTag(fields.Tag(index)).Get("json"), ",")
		target := field.Type()
		if pointer, isPointer := target.(*types.Pointer); isPointer {
			target = pointer.Elem()
		}
		switch embedded, isStruct := target.Underlying().(*types.Struct); {
		case options[0] == "-" || !field.Exported():
		case field.Embedded() && options[0] == "" && isStruct:
			set.addProperties(properties, embedded)
		case slices.Contains(options[1:], "string"):
			properties[options[0]] = set.source.addDescription(object{"type": "string", "pattern": "^[0-9]+$"}, field)
		default:
			properties[cmp.Or(options[0], field.Name())] = set.source.addDescription(set.describeType(field.Type()), field)
		}
	}
}
