// Command openapi writes api/openapi.json from the declarations of package api. 'go generate ./api' runs it.
package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"go/constant"
	"go/types"
	"os"
	"strings"

	"bilvane.example/evpn/api"
)

const fileName = "openapi.json"

// object is a JSON object, whose keys the encoder sorts.
type object = map[string]any

func main() {
	document, err := generateDocument(".")
	if err == nil {
		err = os.WriteFile(fileName, document, 0o644)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "openapi:", err)
		os.Exit(1)
	}
}

// generateDocument describes each constant of the types Operation and Stream of the package in directory.
func generateDocument(directory string) ([]byte, error) {
	source, err := loadSource(directory)
	if err != nil {
		return nil, err
	}
	schemas, scope, paths := schemaSet{source: source, byName: object{}, owners: map[string]*types.Named{}}, source.api.Scope(), object{}
	for _, name := range scope.Names() {
		declared, isConstant := scope.Lookup(name).(*types.Const)
		if !isConstant {
			continue
		}
		var request, response types.Type
		mediaType := "application/json"
		switch named, isNamed := declared.Type().(*types.Named); {
		case name == "BackupPath":
			request, mediaType = scope.Lookup("BackupRequest").Type(), "application/gzip"
		case isNamed && named.TypeArgs().Len() == 2:
			if request, response = named.TypeArgs().At(0), named.TypeArgs().At(1); named.Obj().Name() == "Stream" {
				mediaType = "application/jsonl"
			}
		default:
			continue
		}
		operation := object{
			"operationId": strings.TrimSuffix(name, "Path"),
			"requestBody": object{"required": true, "content": object{"application/json": object{"schema": schemas.describeType(request)}}},
			"responses": object{
				"200":     object{"description": "Success", "content": object{mediaType: object{"schema": schemas.describeType(response)}}},
				"default": object{"$ref": "#/components/responses/Error"},
			},
		}
		paths[constant.StringVal(declared.Val())] = object{"post": source.addDescription(operation, declared)}
	}
	failure := object{
		"description": "The body is text, unless the request accepts " + api.ProblemMediaType + ".",
		"headers":     object{api.ErrorCodeHeader: object{"schema": schemas.describeType(scope.Lookup("ErrorCode").Type())}},
		"content": object{
			"text/plain":         object{"schema": object{"type": "string"}},
			api.ProblemMediaType: object{"schema": schemas.describeType(scope.Lookup("Problem").Type())},
		},
	}
	document, err := json.MarshalIndent(object{
		"openapi": "3.1.0",
		"info":    object{"title": "evpn admin API", "version": "1", "description": "Generated from package api. docs/api.md says which nodes have each operation."},
		"paths":   paths,
		// A Unix socket needs no certificate.
		"security":   []object{{"certificate": []string{}}, {}},
		"components": object{"schemas": schemas.byName, "responses": object{"Error": failure}, "securitySchemes": object{"certificate": object{"type": "mutualTLS"}}},
	}, "", "  ")
	return append(document, '\n'), errors.Join(err, schemas.err)
}
